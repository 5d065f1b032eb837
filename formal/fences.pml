/* A group whose range was recovered never serves again: `RecoveryProcedure` and `FenceCheck`.
 *
 * Peers below VOTERS are the old group's voters, and the last peer belongs to another group. Those
 * below COLOCATED share a host that can be suspended. Peers stop, start, pause and resume at any
 * time. A member's calls reach any peers or none. The operator confirms that no peer is merely
 * partitioned, so the recovery's calls reach each peer that runs. A voter founds the new group.
 * Only voter 0 collects replies over time. The others get those of all voters at once.
 *
 * Property: after the takeover, no voter that has passed its check has a majority without the fence.
 */

#define PEERS (VOTERS + 1)
#define BIT(p) (1 << (p))
#define ALL_VOTERS (BIT(VOTERS) - 1)
#define HOST (BIT(COLOCATED) - 1)
#define COUNT(s) (((s) & 1) + ((s) >> 1 & 1) + ((s) >> 2 & 1) + ((s) >> 3 & 1) + ((s) >> 4 & 1))
#define ACTIVE (started & ~paused & ~frozen)
#define UNFENCED (ACTIVE & ALL_VOTERS & ~fenced)

/* An unchecked pause includes at most one tick. */
#ifdef WITHOUT_LONG_WAIT
#define WAIT_TICKS 1
#else
#define WAIT_TICKS 2
#endif

#ifdef WITHOUT_REPEATED_CALLS  /* Only the surveyed peers get the fence. */
#define CALLED surveyed
#else
#define CALLED (BIT(PEERS) - 1)
#endif

#define REPLIES(p) ((p == 0 -> heard : UNFENCED) | BIT(p))
#ifdef WITHOUT_EVERY_VOTER
#define HAS_HEARD_VOTERS(p) (COUNT(REPLIES(p) & ALL_VOTERS) >= VOTERS - 1)
#else
#define HAS_HEARD_VOTERS(p) ((REPLIES(p) & ALL_VOTERS) == ALL_VOTERS)
#endif

#ifdef WITHOUT_SAME_HOST
#define EXEMPT ALL_VOTERS
#else
#define EXEMPT HOST
#endif

/* The running peers that the recovery's next call will reach. */
#define UNTOLD (phase == PUBLISHED -> ACTIVE & CALLED & ~fenced : 0)

mtype = { IDLE, SURVEYED, PUBLISHED, TAKEN_OVER };
mtype phase = IDLE;
byte elapsed_ticks;

/* Sets of peers. */
byte started = BIT(PEERS) - 1, checked = BIT(PEERS) - 1;
byte paused, frozen, fenced, surveyed;
byte paused_at_tick;
byte heard;  /* By voter 0, in its present check. */

inline begin_check(p) {
    checked = checked & ~BIT(p);
#ifndef WITHOUT_NEW_REPLIES
    heard = (p == 0 -> 0 : heard)
#endif
}

active [PEERS] proctype run_peer() {
end:
    do
    :: d_step {  /* It stops. */
        started & ~frozen & BIT(_pid) ->
        started = started & ~BIT(_pid);
        paused = paused & ~BIT(_pid);
        paused_at_tick = paused_at_tick & paused;
#ifndef WITHOUT_CHECK_AT_START
        begin_check(_pid);
#endif
#ifdef WITHOUT_STORED_FENCE
        fenced = fenced & ~BIT(_pid)
#endif
    }
    :: d_step { ~started & ~frozen & BIT(_pid) -> started = started | BIT(_pid) }
    :: d_step { ACTIVE & ~UNTOLD & BIT(_pid) -> paused = paused | BIT(_pid) }
    :: d_step {
        paused & ~frozen & BIT(_pid) ->
        paused = paused & ~BIT(_pid);
        paused_at_tick = paused_at_tick & paused
    }
    :: d_step { UNTOLD & BIT(_pid) -> fenced = fenced | BIT(_pid) }
    :: d_step {
        _pid < VOTERS && ACTIVE & BIT(_pid) && HAS_HEARD_VOTERS(_pid) ->
        checked = checked | BIT(_pid)
    }
    od
}

#define CALLER ((_pid - PEERS) / PEERS)
#define RECEIVER ((_pid - PEERS) % PEERS)

active [PEERS * PEERS] proctype ask_peer() {
end:
    do
    :: d_step {
        ACTIVE & ~checked & BIT(CALLER) && ACTIVE & BIT(RECEIVER) && CALLER != RECEIVER ->
        heard = heard | (CALLER == 0 -> BIT(RECEIVER) & ALL_VOTERS : 0);
        fenced = fenced | (fenced & BIT(RECEIVER) -> BIT(CALLER) : 0);
#ifdef WITHOUT_INFORMED_PEER
        checked = checked | BIT(CALLER);
#else
        checked = checked | (checked & BIT(RECEIVER) -> BIT(CALLER) : 0);
#endif
        heard = (fenced & BIT(0) -> 0 : heard)  /* Merges equivalent states. */
    }
    od
}

active proctype suspend_host() {
end:
    do
    :: d_step { !(HOST & (paused | UNTOLD)) -> frozen = HOST }
    :: d_step {
        frozen ->
        heard = EXEMPT & (checked & BIT(0) -> ALL_VOTERS : heard);
        checked = checked & ~HOST;
        frozen = 0
    }
    od
}

active proctype recover_range() {
    byte peer;
end:
    do
    :: d_step { phase == IDLE -> surveyed = ACTIVE; phase = SURVEYED }
    :: d_step {
        phase == SURVEYED ->
        phase = PUBLISHED;
#ifndef WITHOUT_REPEATED_CALLS
        surveyed = 0
#endif
    }
    :: d_step {
        phase == PUBLISHED && elapsed_ticks < WAIT_TICKS && !UNTOLD ->
        elapsed_ticks++;
#ifndef WITHOUT_CHECK_AFTER_PAUSE
        for (peer : 0 .. PEERS - 1) {
            if
            :: paused_at_tick & BIT(peer) -> begin_check(peer)
            :: else
            fi
        };
#endif
        paused_at_tick = paused;
        peer = 0
    }
    :: d_step {
        elapsed_ticks == WAIT_TICKS && !UNTOLD && ACTIVE & ALL_VOTERS & fenced ->
        phase = TAKEN_OVER
    }
    :: assert(!(phase == TAKEN_OVER && UNFENCED & checked && 2 * COUNT(UNFENCED) > VOTERS))
    od
}
