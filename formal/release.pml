/* The early release of a read lease: raft/core/{lease,progress,grants}.py.
 *
 * Property: while the holder has a lease from the current or an earlier leader, the current leader
 * waits for it. leases.pml shows that this wait keeps reads fresh.
 *
 * No lease ever expires here, so only a release ends a wait, and no clock is involved. The holder
 * may release at any time. Statuses and grants are delayed, duplicated and reordered.
 */

#define MAX(a, b) ((a) > (b) -> (a) : (b))

typedef Status {
    byte term;  /* 0 in an empty slot. */
    byte incarnation, request, released_request
}

typedef Grant {
    byte term, incarnation, request
}

/* The latest leader, and its `Progress` for the holder. A new leader inherits a wait. */
byte term = 1, known_incarnation = 1, last_request, leased_request;
bool is_waiting;

byte holder_term = 1, incarnation = 1, request, cancelled_request, released_request;
bool has_lease;
byte resigned_term;  /* The holder led this term, and has released its lease in `TimeoutNow`. */

Status statuses[SLOTS];
Grant grants[SLOTS];

#define status statuses[slot]
#define grant grants[slot]

#ifdef WITHOUT_LEASED_REQUEST
#define IS_RELEASED (status.released_request > 0)
#else
#define IS_RELEASED (status.released_request > 0 && status.released_request >= leased_request)
#endif

proctype carry_messages(byte slot) {
end:
    do
    :: d_step {  /* The holder sends a status. */
        status.term = holder_term;
        status.incarnation = incarnation;
        status.request = request;
        status.released_request = released_request
    }
    :: d_step {  /* The leader receives it. leases.pml checks the order of incarnations. */
        status.term == term && status.incarnation >= known_incarnation ->
        if
        :: status.incarnation > known_incarnation ->
            known_incarnation = status.incarnation;
            last_request = 0;
            leased_request = 0
        :: else
        fi;
        last_request = MAX(last_request, status.request);
        is_waiting = is_waiting && !IS_RELEASED;
        assert(is_waiting || !has_lease)
    }
    :: d_step {  /* The leader grants a lease. */
#ifndef WITHOUT_STEP_DOWN_AT_RELEASE
        resigned_term != term &&
#endif
        last_request > 0 ->
        leased_request = last_request;
        is_waiting = true;
        grant.term = term;
        grant.incarnation = known_incarnation;
        grant.request = last_request
    }
    :: d_step {  /* The holder activates the grant. */
        grant.term == holder_term && grant.incarnation == incarnation &&
        grant.request > cancelled_request ->
        has_lease = true;
#ifndef WITHOUT_RELEASE_RESET
        released_request = 0;
#endif
        assert(is_waiting)
    }
    od
}

init {
    byte slot;
    atomic { for (slot : 0 .. SLOTS - 1) { run carry_messages(slot) } }
end:
    do
    :: d_step { request < REQUESTS -> request++ }
    :: d_step {  /* The holder releases. */
        has_lease = false;
        released_request = request;
#ifndef WITHOUT_CANCELLATION_AT_RELEASE
        cancelled_request = request
#endif
    }
    :: d_step {  /* The holder is the leader, and resigns. */
        holder_term == term ->
        resigned_term = term;
        has_lease = false;
        released_request = request;
        cancelled_request = request
    }
    :: d_step {  /* An election. */
        term < TERMS ->
        is_waiting = resigned_term != term;
        assert(is_waiting || !has_lease);
        term++;
        last_request = 0;
        leased_request = 0
    }
    :: d_step { holder_term < term -> holder_term = term; cancelled_request = request }
    :: d_step {  /* The holder restarts. */
        incarnation <= RESTARTS ->
        incarnation++;
        has_lease = false;
        request = 0; cancelled_request = 0; released_request = 0
    }
    od
}
