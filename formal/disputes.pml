/* A fence never silently empties a serving group: fencing/dispute.py and `FenceSet`.
 *
 * Peers below MEMBERS are the old group, and the last peer owns its keys after a recovery. That
 * peer runs up to two recoveries, whose surveys reach no member or only member 0. The administrator
 * may be careful, and grant only if the other members have stopped, or confirm a partition as a
 * loss, or replace the group on purpose. Members crash and restart at any time. Any two peers
 * exchange their fences, directly or through a relay of release 0.5, which drops the new fields.
 *
 * Properties, once all peers know the same: the new owner does not serve if the old group has
 * acknowledged a write after a survey, or a serving member has stored that fence, unless an
 * operator has chosen in the knowledge of that. Such a choice ends the dispute for good, and a
 * careful administrator causes none.
 */

#define MEMBERS 2
#define OWNER MEMBERS
#define BIT(p) (1 << (p))
#define ALL_MEMBERS (BIT(MEMBERS) - 1)

/* What a peer knows. Each mask has one bit for each of the two recoveries. */
#define FENCES(k) ((k) & 3)
#define FIELDS(k) ((k) >> 2 & 3)  /* `survey_time`, `replaced_ids` and `resolved_disputes`. */
#define DISPUTES(k) ((k) >> 4)

#ifdef WITHOUT_EXEMPTION
#define EXEMPT 0
#else
#define EXEMPT is_replaced
#endif

#if defined(WITHOUT_DISPUTE_LIST)  /* Any later fence resolves a dispute. */
#define RESOLVED(k) (FENCES(k) >> 1)
#elif defined(WITHOUT_RESOLUTION)
#define RESOLVED(k) 0
#else
#define RESOLVED(k) (FIELDS(k) >> 1 & is_chosen)
#endif

#define OPEN_DISPUTES(k) (DISPUTES(k) & ~RESOLVED(k) & ~(FIELDS(k) & EXEMPT))

byte known[MEMBERS + 1], stored[MEMBERS];
byte later_writes[MEMBERS];  /* On disk: the surveys that its last write is later than. */
byte witnessed[MEMBERS];  /* The fences that this process learned of while it was serving. */
/* Sets of members. The last two are in memory only. */
byte open = ALL_MEMBERS, has_leader = ALL_MEMBERS, promised;
bool is_careful, is_replaced, is_chosen;
byte surveys;
byte contradicted;  /* The truth: the recoveries that must not stand without a choice. */

/* `raise_disputes`. Only an open replica has heard a leader, but any copy shows its last write. */
inline check_fences(p) {
    if
    :: FENCES(known[p]) ->
        witnessed[p] = witnessed[p] |
            (open & has_leader & BIT(p) -> FENCES(known[p]) & ~(promised >> p & 1) : 0);
#ifdef WITHOUT_PROMISE
        known[p] = known[p] | (open & has_leader & BIT(p) -> FENCES(known[p]) << 4 : 0);
#endif
#ifndef WITHOUT_LEADER_RULE
        known[p] = known[p] | witnessed[p] << 4;
#endif
#ifndef WITHOUT_LATER_WRITE
        known[p] = known[p] | (later_writes[p] & FIELDS(known[p])) << 4;
#endif
        open = open & ~BIT(p);
        has_leader = has_leader & open
    :: else
    fi
}

active [MEMBERS] proctype run_member() {
end:
    do
    :: d_step {  /* One write stores the fences and their disputes. */
        stored[_pid] != known[_pid] ->
#ifdef WITHOUT_ONE_WRITE
        stored[_pid] = known[_pid] & (FENCES(stored[_pid] ^ known[_pid]) -> 15 : 63);
#else
        stored[_pid] = known[_pid];
#endif
        contradicted = contradicted | witnessed[_pid]
    }
    :: d_step {  /* It crashes and restarts. */
        known[_pid] = stored[_pid];
        witnessed[_pid] = 0;
        has_leader = has_leader & ~BIT(_pid);
        promised = promised & ~BIT(_pid);
        open = open | BIT(_pid);
        check_fences(_pid)
    }
    od
}

#define SENDER ((_pid - MEMBERS) / (MEMBERS + 1))
#define RECEIVER ((_pid - MEMBERS) % (MEMBERS + 1))

inline receive_fences(message) {
    known[RECEIVER] = known[RECEIVER] | (message);
    if
    :: RECEIVER != OWNER -> check_fences(RECEIVER)
    :: else
    fi
}

active [(MEMBERS + 1) * (MEMBERS + 1)] proctype send_fences() {
end:
    do
    :: d_step { known[SENDER] & ~known[RECEIVER] -> receive_fences(known[SENDER]) }
    :: d_step {
        FENCES(known[SENDER]) & ~known[RECEIVER] -> receive_fences(FENCES(known[SENDER]))
    }
    od
}

/* Any open members may be a majority, unless `FenceCheck` holds back those that had stopped. */
#define CAN_SERVE (open && !(is_careful && surveys))

active proctype serve_old_group() {
    byte member;
end:
    do
    :: d_step { CAN_SERVE -> has_leader = open }
    :: d_step {
        CAN_SERVE ->
        has_leader = open;
        contradicted = contradicted | surveys;
        for (member : 0 .. MEMBERS - 1) {
            later_writes[member] = (open & BIT(member) -> surveys : later_writes[member])
        };
        member = 0
    }
    od
}

#ifdef WITHOUT_GRANT  /* The operator of a cut-off peer needs no administrator. */
#define IS_GRANTED true
#else
#define IS_GRANTED (!is_careful || !(has_leader & ~promised))
#endif

inline publish_fence(recovery) {
    surveys = surveys | BIT(recovery);
    known[OWNER] = known[OWNER] | 5 << recovery
}

active proctype recover_range() {
    atomic {
        if
        :: is_careful = true
        :: is_replaced = true
        :: skip
        fi
    };
    if
    :: d_step { IS_GRANTED -> publish_fence(0) }
    :: d_step { promised = BIT(0) }; d_step { IS_GRANTED -> publish_fence(0) }
    fi;
    /* The second plan needs `--keep` if it knows a dispute. */
    d_step { is_chosen = DISPUTES(known[OWNER]) & 1; publish_fence(1) }
}

#define HAS_SPREAD (known[OWNER] && known[0] == known[OWNER] && known[1] == known[OWNER])
#define EXCUSED (is_replaced | is_chosen)

active proctype check_outcome() {
end:
    do
    :: d_step {
        HAS_SPREAD ->
        assert(!(contradicted & ~EXCUSED) || OPEN_DISPUTES(known[OWNER]));
        assert(!(OPEN_DISPUTES(known[OWNER]) & EXCUSED));
        assert(!(is_careful && DISPUTES(known[OWNER]) & 1))
    }
    od
}
