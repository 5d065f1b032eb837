/* Lease deadlines with faulty clocks: raft/core/{rules,grants,clocks}.py, coordinator/leases.py.
 *
 * Property: once a write has committed without the holder, no coordinator accepts its lease.
 * A correct wall clock reads from `now` to `now + SKEW`. The clocks of 2 institutions are faulty,
 * and may be those of the holder, a leader or the coordinator. readings.pml shows what 3 readings
 * then prove; this model assumes it.
 */

#define VOTERS 3
#define SKEW 1
#define LAST_TIME (2 * LEASE + SKEW)
#define FAR_FUTURE (LAST_TIME + 1)
#define INFINITY 99
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define IS_MAJORITY(a, b, c) ((a) + (b) + (c) >= 2)
#define IS_CURRENT(t) IS_MAJORITY(voter_term[0] <= t, voter_term[1] <= t, voter_term[2] <= t)

typedef Leader {
    bool is_elected;
    byte highest_deadline, requested_deadline;
    byte timer_end;  /* When a correct monotonic clock has timed out every deadline. */
    bool has_confirmed[VOTERS]
}

Leader leaders[TERMS + 1];
byte now, request_count, restart_count, last_term = 1;
byte voter_term[VOTERS] = 1, synced_term[VOTERS] = 1, voter_deadline[VOTERS];
bool has_grant[VOTERS] = true;
byte lease_deadline, lease_expiry;
bool is_committed, is_recovering;
byte recovery_end;
hidden byte i;

#define self leaders[term]

#ifdef WITHOUT_SHORT_DEADLINE
#define DEADLINE(lower) (lower + LEASE)
#else
#define DEADLINE(lower) (lower + LEASE - SKEW)
#endif

#ifdef WITHOUT_THIRD_GRANT_CLOCK
#define HIGHEST_GRANT_TIME FAR_FUTURE
#else
#define HIGHEST_GRANT_TIME (now + SKEW)
#endif

#if defined(WITHOUT_THIRD_COMMIT_CLOCK)
#define IS_WALL_TIME_OVER true
#elif defined(WITHOUT_SKEW_MARGIN)
#define IS_WALL_TIME_OVER (now + SKEW >= self.highest_deadline)
#else
#define IS_WALL_TIME_OVER (now + SKEW >= self.highest_deadline + SKEW)
#endif

#ifdef WITHOUT_THIRD_TIMER
#define IS_TIMED_OUT true
#else
#define IS_TIMED_OUT (now >= self.timer_end)
#endif

#ifdef WITHOUT_GRANT_AFTER_RESTART
#define VOTED_DEADLINE(voter) voter_deadline[voter]
#else
#define VOTED_DEADLINE(voter) (has_grant[voter] -> voter_deadline[voter] : INFINITY)
#endif

/* The rule of 0.3.0: the monotonic clocks of the holder and the coordinator. It needs one to run. */
#if defined(WITHOUT_DEADLINES)
bool is_holder_stopped, is_coordinator_stopped;
#define IS_ACCEPTED \
    (lease_expiry && (is_holder_stopped && is_coordinator_stopped || now < lease_expiry))
#elif defined(WITHOUT_THIRD_READ_CLOCK)
#define IS_ACCEPTED (lease_deadline > 0)
#else
#define IS_ACCEPTED (now < lease_deadline)
#endif

inline fix_deadline(lower) {
    request_count++;
    self.requested_deadline = DEADLINE(lower);
    self.highest_deadline = MAX(self.highest_deadline, self.requested_deadline);
    self.timer_end = now + LEASE;
    for (i : 0 .. VOTERS - 1) { self.has_confirmed[i] = false }
    skip  /* A loop must not end a d_step. */
}

inline elect_leader(absent_voter) {
    last_term = term;
    self.is_elected = true;
    self.timer_end = now + LEASE;
    for (i : 0 .. VOTERS - 1) {
        if
        :: i != absent_voter ->
            voter_term[i] = term;
            synced_term[i] = term;
#ifndef WITHOUT_INHERITED_DEADLINE
            self.highest_deadline = MAX(self.highest_deadline, VOTED_DEADLINE(i))
#endif
        :: else
        fi
    }
    skip
}

#define CAN_REQUEST (self.is_elected && request_count < REQUESTS && !is_committed)
#define CAN_ELECT (term == last_term + 1 && !is_recovering)

/* A leader never learns that it is deposed, and its own monotonic clock may be faulty. */
proctype run_leader(byte term) {
end:
    do
    :: d_step { CAN_REQUEST -> fix_deadline(now) }
    :: d_step { CAN_REQUEST -> fix_deadline(HIGHEST_GRANT_TIME) }
    :: d_step { CAN_ELECT -> elect_leader(0) }
    :: d_step { CAN_ELECT -> elect_leader(1) }
    :: d_step { CAN_ELECT -> elect_leader(2) }
    :: d_step {  /* Grant. After the commit, the holder could use it only with the write. */
        self.requested_deadline && !is_committed && !is_recovering &&
        IS_MAJORITY(self.has_confirmed[0], self.has_confirmed[1], self.has_confirmed[2]) ->
        lease_deadline = MAX(lease_deadline, self.requested_deadline);
#ifdef WITHOUT_DEADLINES
        lease_expiry = MAX(lease_expiry, self.timer_end);
#endif
        self.requested_deadline = 0
    }
    :: d_step {  /* Commit a write without the holder. */
        self.is_elected && IS_CURRENT(term) && !is_committed &&
#ifdef WITHOUT_DEADLINES
        now >= self.timer_end ->
#else
        (IS_WALL_TIME_OVER || IS_TIMED_OUT) ->
#endif
        is_committed = true
    }
    od
}

proctype run_voter(byte voter; byte term) {
end:
    do
    :: d_step {  /* Answer an append, before its term is synced. */
        self.is_elected && voter_term[voter] <= term && !is_committed ->
        voter_term[voter] = term;
        voter_deadline[voter] = self.highest_deadline;
        self.has_confirmed[voter] = (self.requested_deadline > 0)
    }
    :: d_step {  /* Receive a grant: a majority has confirmed the leader since the restart. */
        self.is_elected && voter_term[voter] == term && !has_grant[voter] && IS_CURRENT(term) &&
        synced_term[0] <= term && synced_term[1] <= term && synced_term[2] <= term ->
        voter_deadline[voter] = self.highest_deadline;
        has_grant[voter] = true
    }
    :: d_step {  /* Restart. It has no deadline until an append, perhaps an old one, arrives. */
        term == 1 && restart_count < RESTARTS && !is_committed ->
        restart_count++;
        voter_term[voter] = synced_term[voter];
        voter_deadline[voter] = 0;
        has_grant[voter] = false
    }
    od
}

init {
    byte voter, term;
    atomic {
        leaders[1].is_elected = true;
        for (term : 1 .. TERMS) {
            run run_leader(term);
            for (voter : 0 .. VOTERS - 1) { run run_voter(voter, term) }
        }
    }
end:
    do
    :: d_step { now < LAST_TIME -> now++ }
#ifdef WITHOUT_DEADLINES
    :: is_holder_stopped = true
    :: is_coordinator_stopped = true
#endif
    /* `topicring recover` follows the loss of a majority, so no further request is confirmed. */
    :: d_step { !is_recovering && !is_committed -> is_recovering = true; recovery_end = now + LEASE }
#ifdef WITHOUT_RECOVERY_WAIT
    :: d_step { is_recovering -> is_committed = true }
#else
    :: d_step { is_recovering && now >= recovery_end -> is_committed = true }
#endif
    :: d_step { is_committed -> assert(!IS_ACCEPTED) }
    od
}
