/* Read leases and the commit rule: raft/core/{rules,leader,lease,follower}.py.
 *
 * Property: whenever the holder's lease is valid, its log contains every committed entry.
 * Each timer counts the remaining ticks. All clocks are correct; deadlines.pml has faulty ones.
 */

#define VOTERS 3
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define IS_MAJORITY(a, b, c) ((a) + (b) + (c) >= 2)

typedef Leader {
    bool is_elected;
    byte log[ENTRIES + 1];  /* The term of each entry, from index 1. */
    byte first_index, last_index, majority_index, commit_index;
    /* The holder's `Progress`. Before the election, `lease_timer` is the voters' horizon. */
    byte incarnation, adoption_count, appended_index, lease_timer;
    byte last_request, request_timer;
    bool has_confirmed[VOTERS];
    byte grant_request, grant_index  /* The grant in flight. */
}

typedef Status {
    byte term;  /* 0 in an empty slot. */
    byte incarnation, appended_index, request, lease_remaining;
    byte echo   /* The leader's `adoption_count` in the round that this status answers. */
}

typedef Holder {
    byte log[ENTRIES + 1];
    byte term, incarnation, match_index, echo;
    bool knows_leader;
    byte request, request_timer, lease_timer
}

Leader leaders[TERMS + 1];
Holder holder;
Status statuses[DELAYED_STATUSES + 1];
byte voter_term[VOTERS], voter_horizon[VOTERS];
byte committed[ENTRIES + 1];
hidden byte i, j;

#define self leaders[term]
#define previous leaders[term - 1]
#define status statuses[slot]
#define receiver leaders[statuses[slot].term]

inline decrement_timer(timer) { timer = (timer > 0 -> timer - 1 : 0) }

inline check_freshness() {
    for (i : 1 .. ENTRIES) {
        assert(holder.lease_timer == 0 || committed[i] == 0 || holder.log[i] == committed[i])
    }
    skip  /* A loop must not end a d_step. */
}

inline clear_confirmations(leader) {
    for (j : 0 .. VOTERS - 1) { leader.has_confirmed[j] = false }
    skip
}

/* Only reduces the state count. */
inline discard_obsolete_grants() {
    for (i : 1 .. TERMS) {
        if
        :: leaders[i].grant_request != holder.request || holder.request_timer == 0 ->
            leaders[i].grant_request = 0;
            leaders[i].grant_index = 0
        :: else
        fi
    }
    skip
}

inline become_leader(inherited_count) {
    for (i : 1 .. inherited_count) { self.log[i] = previous.log[i] }
    self.is_elected = true;
    self.first_index = inherited_count + 1;
    self.last_index = self.first_index;
    self.log[self.first_index] = term;
#ifdef WITHOUT_INHERITED_LEASES
    self.lease_timer = 0
#endif
}

#ifdef WITHOUT_LEASE_WAIT
#define IS_LEASE_WAIT_OVER true
#else
#define IS_LEASE_WAIT_OVER (self.appended_index >= NEXT_COMMIT || self.lease_timer == 0)
#endif
#define NEXT_COMMIT MAX(self.commit_index + 1, self.first_index)

#ifdef WITHOUT_CONFIRMATION
#define IS_CONFIRMED true
#else
#define IS_CONFIRMED \
    IS_MAJORITY(self.has_confirmed[0], self.has_confirmed[1], self.has_confirmed[2])
#endif

#ifdef WITHOUT_FIRST_INDEX_IN_GRANT
#define GRANT_INDEX self.commit_index
#else
#define GRANT_INDEX MAX(self.commit_index, self.first_index)
#endif

#ifdef WITHOUT_GRANT_MATCH
#define IS_GRANT_USABLE (holder.log[self.grant_index] != 0)  /* The log's length alone. */
#else
#define IS_GRANT_USABLE (holder.match_index >= self.grant_index)
#endif

#ifdef WITHOUT_REQUEST_CANCELLATION
#define IS_GRANT_CURRENT true
#else
#define IS_GRANT_CURRENT (holder.term == term)
#endif

/* A leader never learns that it is deposed. */
proctype run_leader(byte term) {
end:
    do
    /* Raft guarantees the entries that a majority stored; the others may survive or not. */
    :: d_step {
        !self.is_elected && previous.majority_index < ENTRIES &&
        IS_MAJORITY(voter_term[0] >= term, voter_term[1] >= term, voter_term[2] >= term) ->
        become_leader(previous.majority_index);
        self.majority_index = previous.majority_index
    }
    :: d_step {
        !self.is_elected && previous.last_index < ENTRIES &&
        IS_MAJORITY(voter_term[0] >= term, voter_term[1] >= term, voter_term[2] >= term) ->
        become_leader(previous.last_index);
        self.majority_index = previous.majority_index
    }
    :: d_step {  /* Propose. */
        self.is_elected && self.last_index < ENTRIES ->
        self.last_index++;
        self.log[self.last_index] = term
    }
    :: d_step {  /* A voter majority stores the next entry. */
        self.majority_index < self.last_index &&
        IS_MAJORITY(voter_term[0] <= term, voter_term[1] <= term, voter_term[2] <= term) ->
        self.majority_index++
    }
    :: d_step {  /* Commit. */
        self.is_elected && NEXT_COMMIT <= self.majority_index && IS_LEASE_WAIT_OVER ->
        self.commit_index = NEXT_COMMIT;
        for (i : 1 .. self.commit_index) { committed[i] = self.log[i] }
        check_freshness()
    }
    :: d_step {  /* Grant. */
        self.request_timer > 0 && IS_CONFIRMED ->
        self.lease_timer = MAX(self.lease_timer, self.request_timer);
        self.grant_request = self.last_request;
        self.grant_index = GRANT_INDEX;
        self.request_timer = 0;
        clear_confirmations(self);
        discard_obsolete_grants()
    }
    :: d_step {  /* The holder receives a heartbeat. */
        self.is_elected && holder.term <= term ->
        if
        :: holder.term < term ->
            holder.term = term;
            holder.match_index = 0;
#ifndef WITHOUT_REQUEST_CANCELLATION
            holder.request_timer = 0
#endif
        :: else
        fi;
        holder.knows_leader = true;
        holder.echo = (RESTARTS > 0 -> self.adoption_count : 0);
        discard_obsolete_grants()
    }
    :: d_step {  /* The holder receives the next entry, and truncates on a conflict. */
        holder.term == term && holder.knows_leader && holder.match_index < self.last_index ->
        holder.match_index++;
        if
        :: holder.log[holder.match_index] != self.log[holder.match_index] ->
            for (i : holder.match_index .. ENTRIES) { holder.log[i] = 0 }
            holder.log[holder.match_index] = self.log[holder.match_index]
        :: else
        fi;
        check_freshness()
    }
    :: d_step {  /* The holder activates the grant. Its lease runs from the time of the request. */
        IS_GRANT_CURRENT && self.grant_request == holder.request && holder.request_timer > 0 &&
        IS_GRANT_USABLE ->
        holder.lease_timer = holder.request_timer;
        check_freshness()
    }
    od
}

proctype run_voter(byte voter; byte term) {
end:
    do
    :: d_step {  /* Vote, and report the lease horizon. */
        voter_term[voter] < term && previous.is_elected && !self.is_elected ->
        voter_term[voter] = term;
        self.lease_timer = MAX(self.lease_timer, voter_horizon[voter])
    }
    :: d_step {  /* Answer a round that began after the request arrived. */
        self.request_timer > 0 && voter_term[voter] <= term && !self.has_confirmed[voter] ->
        voter_term[voter] = term;
        voter_horizon[voter] = LEASE;
        self.has_confirmed[voter] = true
    }
    od
}

#ifdef WITHOUT_STATUS_ORDER
#define IS_LATER_INCARNATION true
#else
#define IS_LATER_INCARNATION (RESTARTS == 0 || status.echo == receiver.adoption_count)
#endif

inline send_status() {
    status.term = holder.term;
    status.incarnation = holder.incarnation;
    status.appended_index = holder.match_index;
    status.request = (holder.request_timer > 0 -> holder.request : 0);
    status.echo = holder.echo;
#ifndef WITHOUT_LEASE_REPORT
    status.lease_remaining = holder.lease_timer
#endif
}

inline receive_status() {
    if
    :: status.incarnation != receiver.incarnation && IS_LATER_INCARNATION ->
        receiver.incarnation = status.incarnation;
        receiver.adoption_count++;
        receiver.lease_timer = status.lease_remaining;
        receiver.appended_index = 0;
        receiver.last_request = 0;
        receiver.request_timer = 0
    :: else
    fi;
    if
    :: status.incarnation == receiver.incarnation ->
        receiver.appended_index = MAX(receiver.appended_index, status.appended_index);
        if
        :: status.request > receiver.last_request ->
            receiver.last_request = status.request;
            receiver.request_timer = LEASE;
            clear_confirmations(receiver)
        :: else
        fi
    :: else
    fi;
    status.incarnation = 0; status.appended_index = 0; status.request = 0;
    status.lease_remaining = 0; status.echo = 0; status.term = 0
}

proctype delay_statuses(byte slot) {
end:
    do
    :: d_step { status.term == 0 && holder.knows_leader -> send_status() }
    :: d_step { status.term != 0 -> receive_status() }
    od
}

proctype deliver_statuses(byte slot) {
end:
    do
    :: d_step { holder.knows_leader -> send_status(); receive_status() }
    od
}

init {
    byte index, term;
    atomic {
        holder.incarnation = 1;
        for (index : 0 .. VOTERS - 1) { voter_term[index] = 1 }
        run deliver_statuses(0);
#if DELAYED_STATUSES > 0
        for (index : 1 .. DELAYED_STATUSES) { run delay_statuses(index) }
#endif
        for (term : 1 .. TERMS) {
            run run_leader(term);
            for (index : 0 .. VOTERS - 1) { run run_voter(index, term) }
        }
    }
end:
    do
    :: d_step {  /* One tick passes on every clock. */
        decrement_timer(holder.lease_timer);
        decrement_timer(holder.request_timer);
        for (i : 0 .. VOTERS - 1) { decrement_timer(voter_horizon[i]) }
        for (i : 1 .. TERMS) {
            decrement_timer(leaders[i].lease_timer);
            decrement_timer(leaders[i].request_timer);
            if
            :: leaders[i].request_timer == 0 -> clear_confirmations(leaders[i])
            :: else
            fi
        }
        discard_obsolete_grants()
    }
    :: d_step {  /* The holder makes a new request. */
        holder.knows_leader && holder.request < REQUESTS ->
        holder.request++;
        holder.request_timer = LEASE;
        discard_obsolete_grants()
    }
    :: d_step {  /* The holder restarts with none of its entries synced. */
        holder.incarnation <= RESTARTS ->
        for (i : 1 .. ENTRIES) { holder.log[i] = 0 }
        holder.incarnation++;
        holder.term = 0; holder.match_index = 0; holder.echo = 0; holder.knows_leader = false;
        holder.request_timer = 0; holder.lease_timer = 0
    }
    od
}
