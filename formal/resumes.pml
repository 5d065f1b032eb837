/* Voters that resume from memory snapshots: raft/core/group_clock.py, raft/driver/id_check.py.
 *
 * Property: each quorum of valid ids that elects, commits or answers a poll has the acknowledged
 * write. The limits of docs/promises.md are left out: a snapshot is over 15 s old, and of several
 * restored voters, each has a stall or a corrected wall clock, and some voter still has the write.
 *
 * OLD and NEW are the voter sets, as bit masks; they differ in a joint configuration. All voters
 * are snapshotted before the write. Any quorum stores it, so it stands for a vote too. Up to
 * RESTORED voters resume, at any times. Any voter may be silent at any step, but a check after a
 * resume has a link to a voter that was not restored, or an answer from one. A wall clock may also
 * step without a resume, which must expire no id while 4 voters answer. rollbacks.pml has the
 * restored leader.
 */

#define VOTERS 5
#define ALL (OLD | NEW)
#define HAS(set, voter) (((set) >> (voter)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_QUORUM(set) (2 * COUNT((set) & OLD) > COUNT(OLD) && 2 * COUNT((set) & NEW) > COUNT(NEW))

/* Sets of voters. */
byte holders, restored, expired;
byte behind;  /* Their monotonic clocks, and so their group clocks, have lost the snapshot's age. */
byte stalled;  /* Their monotonic clocks have jumped, and they have not checked that yet. */
byte stepped;  /* Their wall clocks have stepped, and they have not checked that yet. */
byte set, linked;
bool is_acknowledged, is_poll;
bool is_alone;  /* No further voter may resume. */

#if defined(WITHOUT_STALL_CHECK)
#define ACTIVE (ALL & ~expired & ~stepped)
#elif defined(WITHOUT_STEP_CHECK)
#define ACTIVE (ALL & ~expired & ~stalled)
#else
#define ACTIVE (ALL & ~expired & ~stalled & ~stepped)
#endif

#ifdef WITHOUT_LOG_COMPARISON
#define HAS_LATEST_LOG(voter) true
#else
#define HAS_LATEST_LOG(voter) (HAS(holders, voter) || !holders)
#endif

/* Those of `set` that answer under their ids, with the group clock of `voter`. */
#define CONFIRMING(voter) (set & ~expired & (HAS(behind, voter) -> behind : ~behind))
#ifdef WITHOUT_FOURTH_VOTER
#define SUFFICIENT_COUNT 3
#else
#define SUFFICIENT_COUNT 4
#endif
#ifdef WITHOUT_EVERY_ANSWER
#define REQUIRED linked
#else
#define REQUIRED (linked | set)
#endif
#define IS_CONFIRMED(voter) (IS_QUORUM(CONFIRMING(voter)) && \
    (COUNT(CONFIRMING(voter)) >= SUFFICIENT_COUNT || !(REQUIRED & ~CONFIRMING(voter))))

/* How many clocks of the quorum `set` must be ahead to expire the others. */
#ifdef WITHOUT_SINGLE_WITNESS
#define WITNESS_COUNT 2
#else
#define WITNESS_COUNT (IS_QUORUM(set & behind) -> 2 : 1)
#endif

inline resume_voter() {
    restored = restored | 1 << _pid;
    holders = holders & ~(1 << _pid)
}

#define CAN_RESUME (is_acknowledged && HAS(ALL, _pid) && !HAS(restored | expired, _pid) && !is_alone)

active [VOTERS] proctype run_voter() {
end:
    do
    :: d_step {  /* Resume with a stall. */
        CAN_RESUME && COUNT(restored) < RESTORED -> resume_voter(); stalled = stalled | 1 << _pid
    }
    :: d_step {  /* Resume, and have the wall clock corrected. */
        CAN_RESUME && COUNT(restored) < RESTORED ->
        resume_voter(); behind = behind | 1 << _pid; stepped = stepped | 1 << _pid
    }
    :: d_step {  /* Resume with both clocks as they were. */
        CAN_RESUME && !restored -> resume_voter(); behind = 1 << _pid; is_alone = true
    }
    :: d_step {  /* Beside that voter, both clocks of another have stopped for as long. */
        is_alone && COUNT(behind) == 1 && HAS(ALL, _pid) && !IS_QUORUM(behind | 1 << _pid) ->
        behind = behind | 1 << _pid
    }
    :: d_step { HAS(ALL, _pid) && !restored && !stalled -> stepped = 1 << _pid }
    :: d_step { _pid == 0 && !stepped -> stalled = ALL }  /* All are paused. */
    :: d_step {  /* Check a stall. Any voter may be silent. */
        HAS(stalled, _pid) -> expired = expired | 1 << _pid
    }
    :: d_step {  /* All voters answer all checks of a stall. */
        _pid == 0 && stalled == ALL && !expired && !behind ->
        for (set : 0 .. VOTERS - 1) {
            expired = expired | (HAS_LATEST_LOG(set) -> 0 : ALL & 1 << set)
        }
        set = 0; stalled = 0
    }
    :: atomic {  /* The voters in `set` answer its check. */
        HAS(stepped & ~expired, _pid) ->
        select (set : 0 .. ALL);
        set = set & ALL;
        if
        :: linked = ALL
        :: set & ~restored -> linked = restored  /* The others were down at the snapshots. */
        fi;
        if
        :: IS_CONFIRMED(_pid)
        :: else -> assert(restored || expired || COUNT(set) < 4); expired = expired | 1 << _pid
        fi;
        stepped = stepped & ~(1 << _pid);
        set = 0; linked = 0
    }
    od
}

active proctype form_quorums() {
end:
    do
    :: atomic {
        select (set : 0 .. ALL);
        if
        :: !IS_QUORUM(set) || (set & ~ACTIVE)
        :: else ->
            if
            :: is_poll = true  /* By a member under a new id, which has no group clock. */
            :: skip
            fi;
            if
            :: !is_acknowledged -> holders = set; is_acknowledged = true
#ifndef WITHOUT_GROUP_CLOCK
            :: !is_poll && (set & behind) && COUNT(set & ~behind) >= WITNESS_COUNT ->
                expired = expired | (set & behind)
#endif
#ifndef WITHOUT_POLL_COMPARISON
            :: is_poll && (set & behind) && (set & ~behind)  /* It does not count `behind`. */
#endif
            :: else -> assert(set & holders || !holders)
            fi
        fi;
        set = 0; is_poll = false
    }
    od
}
