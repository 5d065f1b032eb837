/* Elections with lost, old, moved and cloned disks: raft/core/{campaign,membership,recovery}.py.
 *
 * Properties: each leader holds every entry that a quorum has committed, and no tombstone of a peer
 * with a slot refuses a log that holds those entries.
 *
 * Terms run one after another, so entries are numbered in the order of (term, index), and a log is
 * the number of its last entry. Peer p runs process p. Each of the first FAULTY peers also runs
 * process PEERS + p. A process stands for its current id: a new id clears it from every voter set.
 * The other peers only reboot, so their operators may truthfully confirm their disks.
 */

#define PROCESSES (PEERS + FAULTY)
#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define PEER_OF(process) ((process) % PEERS)
#define PEERS_OF(processes) (((processes) | ((processes) >> PEERS)) & (BIT(PEERS) - 1))
#define PROCESSES_OF(peers) (((peers) | ((peers) << PEERS)) & (BIT(PROCESSES) - 1))
#define IS_FAULTY(process) (PEER_OF(process) < FAULTY)

/* Slots are sets of peers, and voters are sets of processes. The old and the new set are equal
 * unless the configuration is joint. */
typedef Configuration { byte old_slots, old_voters, slots, voters }

#define IS_MAJORITY(processes, voters, slots) \
    (2 * COUNT(PEERS_OF((processes) & (voters))) > COUNT(slots))
#define IS_QUORUM(processes, c) (IS_MAJORITY(processes, c.voters, c.slots) \
    && IS_MAJORITY(processes, c.old_voters, c.old_slots))
#define IS_JOINT(c) (c.slots != c.old_slots || c.voters != c.old_voters)

mtype = { NO_LEADER, REPLICATING, RECOVERING, RECOVERED, COMMITTED };

Configuration entries[ENTRIES + 1];
byte log[PROCESSES];     /* 0 without a copy. */
byte last = 1, committed = 1;
mtype phase = NO_LEADER;
byte electors;           /* Those with a copy, until their slots are filled. */
byte tombstone[PROCESSES];  /* The oldest log that a process without a copy votes for. */
byte fault_count;
byte present;            /* The processes that a candidate reaches; 0 between elections. */
hidden byte i, found;

#define latest entries[last]

inline find_processes(lowest, highest) {
    found = 0;
    for (i : 0 .. PROCESSES - 1) {
        found = found | (lowest <= log[i] && log[i] <= highest -> BIT(i) : 0)
    }
    skip  /* A loop must not end a d_step. */
}

inline draw_id(process) {
    for (i : 1 .. last) {
        entries[i].voters = entries[i].voters & ~BIT(process);
        entries[i].old_voters = entries[i].old_voters & ~BIT(process)
    }
    skip
}

inline append_entry(previous) {
    entries[last + 1].old_slots = entries[previous].old_slots;
    entries[last + 1].old_voters = entries[previous].old_voters;
    entries[last + 1].slots = entries[previous].slots;
    entries[last + 1].voters = entries[previous].voters;
    last++;
    phase = REPLICATING
}

inline end_joint_configuration() {
    latest.old_slots = latest.slots;
    latest.old_voters = latest.voters
}

inline begin_change(new_slots, new_voters) {
    append_entry(last);
    latest.voters = new_voters;
    latest.slots = new_slots;
#ifdef WITHOUT_JOINT_CONSENSUS
    end_joint_configuration()
#endif
}

inline fill_slots() {
    latest.voters = (latest.voters & ~PROCESSES_OF(PEERS_OF(electors))) |
        (electors & PROCESSES_OF(latest.slots));
    latest.old_voters = (latest.old_voters & ~PROCESSES_OF(PEERS_OF(electors))) |
        (electors & PROCESSES_OF(latest.old_slots));
    electors = 0
}

#ifdef WITHOUT_LOG_COMPARISON
#define NEWEST_GRANTING ENTRIES
#else
#define NEWEST_GRANTING log[me]
#endif

#ifdef WITHOUT_TOMBSTONE
#define CAN_VOTE_COPYLESS(peer) (peer < FAULTY || log[peer] == 0)
#else
#define CAN_VOTE_COPYLESS(peer) (peer < FAULTY || (log[peer] == 0 && tombstone[peer] <= log[me]))
#endif

/* The code stores the removal's position where it knows it, which refuses more logs than this. */
#ifdef WITHOUT_TOMBSTONE_POSITION
#define NEW_TOMBSTONE (ENTRIES + 1)
#else
#define NEW_TOMBSTONE log[me]
#endif

#ifdef WITHOUT_EVERY_PEER
#define MAX_MISSING 1
#else
#define MAX_MISSING 0
#endif

#define own entries[log[me]]
#define CAN_CAMPAIGN (phase == NO_LEADER && last < ENTRIES && log[me] > 0)
#define CAN_CHANGE (phase == COMMITTED && last < ENTRIES && !IS_JOINT(latest))

/* `preferred` is the set of processes that vote, where a faulty peer has a choice. */
inline win_recovery_election(preferred) {
    find_processes(1, NEWEST_GRANTING);
    found = found & PROCESSES_OF(own.slots | own.old_slots);
    found = found & (preferred | ~PROCESSES_OF(BIT(FAULTY) - 1));
    electors = found;
    found = (own.slots | own.old_slots) & ~PEERS_OF(electors);
    for (i : 0 .. PEERS - 1) { found = found & ~(CAN_VOTE_COPYLESS(i) -> BIT(i) : 0) }
    if
    :: COUNT(found) <= MAX_MISSING && electors != 0 &&
        COUNT((own.slots | own.old_slots) & ~PEERS_OF(electors)) <= 2 ->
        assert(log[me] >= committed);
        append_entry(log[me]);
#ifdef WITHOUT_TWO_ENTRIES
        fill_slots()
#else
#ifndef WITHOUT_VACATING
        latest.voters = latest.voters & electors;
        latest.old_voters = latest.old_voters & electors;
#endif
        phase = RECOVERING
#endif
    :: else -> electors = 0
    fi
}

#ifdef WITHOUT_TRUE_CONFIRMATION
#define CONFIRMED (BIT(PROCESSES) - 1)
#else
#define CONFIRMED (PROCESSES_OF(BIT(PEERS) - BIT(FAULTY)))
#endif

#define IS_TRUSTED_MAJORITY(voters, slots) \
    IS_MAJORITY(electors, (voters) | (CONFIRMED & PROCESSES_OF(slots)), slots)

#ifdef WITHOUT_TRUSTED_MAJORITY
#define CAN_ELECT ((electors & CONFIRMED) != 0)
#else
#define CAN_ELECT (IS_TRUSTED_MAJORITY(own.voters, own.slots) \
    && IS_TRUSTED_MAJORITY(own.old_voters, own.old_slots))
#endif

/* An absent peer keeps its id and its slot, and may return at any time. */
inline win_confirmed_election() {
    find_processes(1, NEWEST_GRANTING);
    electors = found & present & PROCESSES_OF(own.slots | own.old_slots);
    present = 0;
    if
    :: electors != 0 && (electors & (electors >> PEERS)) == 0 && CAN_ELECT ->
        assert(log[me] >= committed);
        append_entry(log[me]);
        found = electors | ~PROCESSES_OF(PEERS_OF(electors));
        latest.voters = latest.voters & found;
        latest.old_voters = latest.old_voters & found;
        phase = RECOVERING
    :: else -> electors = 0
    fi
}

#ifdef WITHOUT_UNANIMOUS_SYNC
#define IS_RECOVERY_SYNCED (2 * COUNT(PEERS_OF(found & electors)) > COUNT(PEERS_OF(electors)))
#else
#define IS_RECOVERY_SYNCED ((found & electors) == electors)
#endif

proctype run_process(byte me) {
end:
    do
    :: d_step {  /* Win an ordinary election. */
        CAN_CAMPAIGN ->
        find_processes(0, NEWEST_GRANTING);
        if
        :: IS_QUORUM(found, own) -> assert(log[me] >= committed); append_entry(log[me])
        :: else
        fi
    }
    :: atomic {
        CAN_CAMPAIGN ->
        select (present : 1 .. BIT(PROCESSES) - 1);
        d_step { win_confirmed_election() }
    }
    :: d_step {  /* Sync the leader's log. */
        phase != NO_LEADER && log[me] != last ->
        log[me] = last;
        tombstone[me] = 0;
        find_processes(last, last);
        if
        :: phase == RECOVERING && IS_RECOVERY_SYNCED -> phase = RECOVERED
        :: phase == REPLICATING && IS_QUORUM(found, latest) -> phase = COMMITTED; committed = last
        :: else
        fi
    }
    :: d_step {  /* Get a slot, or take over that of another id of this peer. */
        CAN_CHANGE && log[me] == last && !HAS(latest.voters, me) ->
        begin_change(latest.slots | BIT(PEER_OF(me)),
            (latest.voters & ~PROCESSES_OF(BIT(PEER_OF(me)))) | BIT(me))
    }
    :: d_step {  /* Give up the copy after a removal. */
        phase == COMMITTED && log[me] > 0 && !HAS(latest.slots | latest.old_slots, PEER_OF(me)) ->
        tombstone[me] = NEW_TOMBSTONE;
        log[me] = 0;
        draw_id(me)
    }
    :: d_step { HAS(latest.slots, PEER_OF(me)) && tombstone[me] > committed -> assert(false) }
    :: d_step { phase == NO_LEADER && fault_count < FAULTS -> fault_count++; draw_id(me) }
    :: d_step {  /* Start on a copy of the other process's directory, which may by now be old. */
        phase == NO_LEADER && fault_count < FAULTS && IS_FAULTY(me) ->
        fault_count++;
        found = (me < PEERS -> me + PEERS : me - PEERS);
        log[me] = log[found];
        draw_id(me);
#ifdef WITHOUT_NEW_ID
        for (i : 1 .. last) {
            entries[i].voters = entries[i].voters | (HAS(entries[i].voters, found) << me);
            entries[i].old_voters = entries[i].old_voters | (HAS(entries[i].old_voters, found) << me)
        }
        skip
#endif
    }
    od
}

proctype run_recovery_election(byte me; byte preferred) {
end:
    do
    :: d_step { CAN_CAMPAIGN -> win_recovery_election(preferred) }
    od
}

/* With `successor` == `peer`, the slot is dropped. */
proctype replace_voter(byte peer; byte successor) {
end:
    do
    :: d_step {
        CAN_CHANGE && HAS(latest.slots, peer) && successor == peer && COUNT(latest.slots) > SLOTS ->
        begin_change(latest.slots & ~BIT(peer), latest.voters & ~PROCESSES_OF(BIT(peer)))
    }
    :: d_step {
        CAN_CHANGE && HAS(latest.slots, peer) && !HAS(latest.slots, successor) &&
        log[successor] == last ->
        begin_change((latest.slots & ~BIT(peer)) | BIT(successor),
            (latest.voters & ~PROCESSES_OF(BIT(peer))) | BIT(successor))
    }
    od
}

active proctype run_leader() {
end:
    do
    :: d_step { phase != NO_LEADER -> phase = NO_LEADER; electors = 0 }
    :: d_step { phase == RECOVERED && last < ENTRIES -> append_entry(last); fill_slots() }
    :: d_step {
        phase == COMMITTED && last < ENTRIES && IS_JOINT(latest) ->
        append_entry(last);
        end_joint_configuration()
    }
    od
}

init {
    byte me, other;
    atomic {
        latest.slots = BIT(SLOTS) - 1;
        latest.voters = latest.slots;
        end_joint_configuration();
        for (me : 0 .. PROCESSES - 1) {
            log[me] = HAS(latest.slots, PEER_OF(me));
            run run_process(me);
            /* Each faulty peer votes through one of its processes, or as having no copy. */
            for (other : 0 .. BIT(PROCESSES) - 1) {
                if
                :: (other & ~PROCESSES_OF(BIT(FAULTY) - 1)) == 0 && (other & (other >> PEERS)) == 0 &&
                    (!IS_FAULTY(me) || HAS(other, me)) -> run run_recovery_election(me, other)
                :: else
                fi
            }
        }
        for (me : 0 .. PEERS - 1) {
            for (other : 0 .. PEERS - 1) {
                if
                :: PEERS > SLOTS -> run replace_voter(me, other)
                :: else
                fi
            }
        }
    }
}
