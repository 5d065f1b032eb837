/* A leader that resumes from a memory snapshot of its own term: raft/core/digests.py,
 * Leader._check_rollback and GroupClocks.check_group_time.
 *
 * Properties: the restored leader confirms no read, and commits no entry, without an acknowledged
 * write that it has forgotten. No follower mixes its entries with the forgotten ones.
 *
 * Voter 0 leads. OLD and NEW are the voter sets, as bit masks; they differ in a joint
 * configuration. After the snapshot, the leader writes up to ENTRIES entries, and each follower has
 * any prefix of them. A quorum has the first: the acknowledged write, or a change of voters that
 * let others acknowledge one. Then the leader resumes. Followers restart at any time, and any
 * message is lost. An old snapshot leaves the followers' clocks ahead. A young one leaves no trace
 * in a clock, so only a quorum with a holder of that entry has to notice it.
 *
 * With FAST, there is no snapshot, but the clock of voter 1 is ahead. The leader must keep its id,
 * and must set that clock back once every voter has answered twice.
 */

#define VOTERS 6
#define MEMBERS (OLD | NEW)
#define HAS(set, voter) (((set) >> (voter)) & 1)
#define COUNT(set) \
    (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4) + HAS(set, 5))
#define IS_QUORUM(set) (2 * COUNT((set) & OLD) > COUNT(OLD) && 2 * COUNT((set) & NEW) > COUNT(NEW))

/* A log has `length` entries after the snapshot. Bit i - 1 of `rewritten` is set if entry i is from
 * the restored leader. So the bits up to an index stand for the digest at that index. */
byte length[VOTERS], rewritten[VOTERS];
#define DIGEST(voter, index) (rewritten[voter] & ((1 << (index)) - 1))

byte matched[VOTERS];  /* As a follower's process knows it. */
byte reported[VOTERS];  /* As the leader knows it. */

/* Sets of voters. */
byte holders;  /* They had the acknowledged write when the leader resumed. */
byte ahead;  /* Their group clocks are over 15 s ahead of the leader's. */
byte seen_ahead, unconfirmed, correctable;  /* The leader's view of such clocks. */
byte confirmed = 1;  /* They have confirmed a round since the resume. */
byte counted = 1;
byte answered_once = 1, answered_twice = 1;
bool is_old, has_ended;
byte voter, previous;

#ifdef WITHOUT_DIGEST
#define DIFFERS(index) false
#else
#define DIFFERS(index) (DIGEST(voter, index) != DIGEST(0, index))
#endif

#ifdef WITHOUT_REQUIRED_ENTRY
#define IS_ROLLED_BACK (matched[voter] > length[0])
#else
#define IS_ROLLED_BACK (length[voter] > length[0] || DIFFERS(length[voter]))
#endif

#ifdef WITHOUT_CLOCK_MAJORITY
#define IS_OUTVOTED (confirmed != 1)
#else
#define IS_OUTVOTED IS_QUORUM(confirmed)
#endif

#ifdef WITHOUT_CLOCK_REFUSAL
#define IS_REFUSED false
#else
#define IS_REFUSED HAS(ahead, voter)
#endif

/* The follower gets the entries after `previous`, or a heartbeat if there are none. */
inline handle_append() {
    if
    :: HAS(correctable, voter) -> ahead = ahead & ~(1 << voter)
    :: else
    fi;
    if
    :: IS_REFUSED || previous > length[voter] || DIFFERS(previous)
    :: else ->
        if
        :: previous == length[0] -> matched[voter] = previous
        :: previous < length[0] && previous < length[voter] ->
            matched[voter] = (DIFFERS(previous + 1) -> matched[voter] : previous + 1)
        :: previous < length[0] && previous == length[voter] ->
            length[voter]++;
            rewritten[voter] = rewritten[voter] | 1 << previous;
            matched[voter] = length[voter];
            assert(rewritten[voter] == DIGEST(0, length[voter]))
        fi
    fi
}

inline handle_status() {
    if
    :: IS_ROLLED_BACK -> has_ended = true
    :: !IS_ROLLED_BACK && IS_REFUSED ->
        seen_ahead = seen_ahead | 1 << voter;
        has_ended = COUNT(seen_ahead) >= 2;
        unconfirmed = unconfirmed | 1 << voter
    :: else ->
        seen_ahead = seen_ahead & ~(1 << voter);
        confirmed = confirmed | 1 << voter;
        correctable = correctable | (IS_OUTVOTED -> unconfirmed : 0);
        reported[voter] = matched[voter]
    fi
}

inline check_properties() {
    for (voter : 1 .. VOTERS - 1) {
        counted = counted | (reported[voter] > 0 -> 1 << voter : 0)
    }
#ifdef FAST
    assert(!has_ended && (answered_twice != MEMBERS || correctable))
#else
    assert(!IS_QUORUM(confirmed) || (!is_old && !(confirmed & holders)));
    assert(!IS_QUORUM(counted) || (!is_old && !(counted & holders)))
#endif
}

inline lose_write() {
    for (voter : 1 .. VOTERS - 1) {
        if
        :: HAS(MEMBERS, voter) -> select (previous : 0 .. ENTRIES)
        :: else -> previous = 0
        fi;
        length[voter] = previous;
        matched[voter] = previous;
        holders = holders | (previous > 0 -> 1 << voter : 0)
    }
    if
    :: IS_QUORUM(holders | 1)
    :: !IS_QUORUM(holders | 1) -> has_ended = true  /* No such write was acknowledged. */
    fi;
    if
    :: is_old = true; ahead = MEMBERS & ~1
    :: !IS_QUORUM(3) -> is_old = true; ahead = MEMBERS & ~3  /* The clock of voter 1 has stopped. */
    :: skip
    fi
}

active proctype run_group() {
    atomic {
#ifdef FAST
        ahead = 2;
#else
        lose_write();
#endif
        voter = 0; previous = 0
    }
end:
    do
    :: d_step {
        !has_ended && length[0] < ENTRIES ->
        rewritten[0] = rewritten[0] | 1 << length[0]; length[0]++
    }
    :: atomic {
        !has_ended ->
        select (voter : 1 .. VOTERS - 1);
        if
        :: !HAS(MEMBERS, voter)
        :: HAS(MEMBERS, voter) -> matched[voter] = 0  /* It restarts. */
        :: HAS(MEMBERS, voter) ->
            select (previous : 0 .. length[0]);
            handle_append();
            if
            :: skip  /* Its status is lost. */
            :: true ->  /* Without this guard, `skip` would disable an `else` below. */
                handle_status();
#ifdef FAST
                answered_twice = answered_twice | (answered_once == MEMBERS -> 1 << voter : 0);
                answered_once = answered_once | 1 << voter;
#endif
                check_properties()
            fi
        fi;
        voter = 0; previous = 0
    }
    od
}
