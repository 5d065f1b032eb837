/* Switching the lease mode, and one-host leases: raft/core/{modes,rules,leader,campaign}.py.
 *
 * Property: a holder with a lease has appended every committed entry.
 * The group starts on host A, where the holder stays. Host B may get a member, or run a copy of
 * one. The two monotonic clocks tick independently, so either may stop for any time.
 */

#define QUORUM 0
#define ONE_HOST 1
#define A 0
#define B 1

byte committed_mode = ONE_HOST, latest_mode = ONE_HOST;
byte leader_host = A;
bool has_member_on_b, is_recovering;
bool has_pending_entry, has_holder_appended, is_holder_behind;
byte holder_timer, leader_timer, voter_horizon;  /* The voters are on host A. */

#if defined(WITHOUT_COMMITTED_MODE)
#define CAN_GRANT (latest_mode == ONE_HOST)
#elif defined(WITHOUT_LATEST_MODE)
#define CAN_GRANT (committed_mode == ONE_HOST)
#else
#define CAN_GRANT (committed_mode == ONE_HOST && latest_mode == ONE_HOST)
#endif

#ifdef WITHOUT_AWAITED_MODE
#define MUST_WAIT (latest_mode == ONE_HOST)
#else
#define MUST_WAIT (committed_mode == ONE_HOST || latest_mode == ONE_HOST)
#endif

#ifdef WITHOUT_QUORUM_MODE_FIRST
#define CAN_ADMIT true
#else
#define CAN_ADMIT (committed_mode == QUORUM && latest_mode == QUORUM)
#endif

#ifdef WITHOUT_ELECTOR_TIMERS
#define CAN_RECOVER true
#else
#define CAN_RECOVER (committed_mode == QUORUM && latest_mode == QUORUM || voter_horizon == 0)
#endif

inline decrement_timer(timer) { timer = (timer > 0 -> timer - 1 : 0) }

inline append_entry(mode) {
    latest_mode = mode;
    has_pending_entry = true;
    has_holder_appended = false
}

/* The new leader may lack the pending entry. */
inline elect_leader(host, mode) {
    leader_host = host;
    leader_timer = voter_horizon;
    append_entry(mode)
}

active proctype run_group() {
end:
    do
    :: d_step {
        decrement_timer(holder_timer);
        decrement_timer(voter_horizon);
        leader_timer = (leader_host == A && leader_timer > 0 -> leader_timer - 1 : leader_timer)
    }
    :: d_step { leader_host == B -> decrement_timer(leader_timer) }
    :: d_step {
        CAN_GRANT && !is_holder_behind ->
        holder_timer = LEASE; leader_timer = LEASE; voter_horizon = LEASE
    }
    :: d_step { !has_pending_entry -> append_entry(latest_mode) }
    :: d_step { !has_pending_entry -> append_entry(QUORUM) }
    :: d_step { !has_pending_entry && !has_member_on_b -> append_entry(ONE_HOST) }
    :: d_step { !has_pending_entry && CAN_ADMIT -> has_member_on_b = true }
    :: d_step { !has_pending_entry && leader_host == A -> has_member_on_b = false }
    :: d_step {  /* The holder catches up. */
        has_holder_appended = has_pending_entry;
        is_holder_behind = false;
#ifndef WITHOUT_REVOCATION
        holder_timer = (latest_mode == QUORUM -> 0 : holder_timer)
#endif
    }
    :: d_step {  /* Commit. */
        has_pending_entry && (has_holder_appended || !MUST_WAIT || leader_timer == 0) ->
        committed_mode = latest_mode;
        has_pending_entry = false;
        is_recovering = false;
        is_holder_behind = !has_holder_appended
    }
    :: d_step { !is_recovering -> elect_leader(A, latest_mode) }
    :: d_step { !is_recovering -> elect_leader(A, committed_mode) }
    :: d_step { has_member_on_b && !is_recovering -> elect_leader(B, latest_mode) }
    :: d_step {  /* A copy on host B wins a recovery election, whose entry sets the quorum mode. */
        CAN_RECOVER ->
        elect_leader(B, QUORUM);
        has_member_on_b = true;
        is_recovering = true
    }
    :: assert(!(is_holder_behind && holder_timer > 0))
    od
}
