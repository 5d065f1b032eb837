/* Which of two forks gives way once both are acknowledged: rules.is_fork_newer.
 *
 * The founders' disks can return to either history at any time. Side 0 continues the original log,
 * or starts with a recovery too. Side 1 starts later. Each side may take writes, gain a voter that
 * is no founder, and recover again. Recovery ids, and so the wall clocks, are arbitrary.
 *
 * Properties: the earlier side never loses a write. The later side loses one only to an earlier side
 * that has writes and another voter. Only sides that both have writes wait for an operator, and not
 * if the later one's electors still run, and the earlier one has another voter.
 */

typedef Side {
    bool exists, has_writes, has_other_voter;
    byte recovery_id;  /* Of the first recovery since the fork; 0 if the configured ids went on. */
    bool has_elector_id  /* The founders still run under the ids of that recovery. */
}

Side sides[2];
byte current;  /* The side that the founders run. */

#ifdef WITHOUT_ELECTOR_ID
#define HAS_PROOF(s) true
#else
#define HAS_PROOF(s) sides[s].has_elector_id
#endif

#ifdef WITHOUT_OTHER_VOTER
#define HAS_MOVED_ON(s) true
#else
#define HAS_MOVED_ON(s) sides[s].has_other_voter
#endif

#define IS_STALE(s) (sides[s].recovery_id > 0 && HAS_MOVED_ON(1 - s) && \
    (sides[1 - s].recovery_id == 0 || HAS_PROOF(s)))

#ifdef WITHOUT_WRITES  /* Release 0.4.0 compared only the ids. */
#define RANK(s) (2 - sides[s].recovery_id)
#else
#define RANK(s) (3 * !IS_STALE(s) + (sides[s].has_writes -> 6 : 2 - sides[s].recovery_id))
#endif

proctype run_side(byte side) {
end:
    do
    :: sides[side].exists && (current == side || sides[side].has_other_voter) ->
        sides[side].has_writes = true
    :: d_step { sides[side].exists && current == side -> sides[side].has_other_voter = true }
    :: d_step {  /* The founders reboot with this side's disks. */
        sides[side].exists ->
        current = side;
        sides[0].has_elector_id = false;
        sides[1].has_elector_id = false
    }
    od
}

init {
    byte id;
    select (id : 0 .. 2);
    atomic {
        sides[0].exists = true;
        sides[0].recovery_id = id;
        sides[0].has_elector_id = id > 0;
        run run_side(0);
        run run_side(1)
    }
    atomic {
        if
        :: id != 1 -> sides[1].recovery_id = 1
        :: id != 2 -> sides[1].recovery_id = 2
        fi;
        current = 1;
        sides[0].has_elector_id = false;
        sides[1].exists = true;
        sides[1].has_elector_id = true
    }
    d_step {  /* The sides meet. */
        assert(!(RANK(1) > RANK(0) && sides[0].has_writes));
        assert(!(RANK(0) > RANK(1) && sides[1].has_writes) ||
            (sides[0].has_writes && sides[0].has_other_voter));
        assert(RANK(0) != RANK(1) || (sides[0].has_writes && sides[1].has_writes &&
            !(sides[1].has_elector_id && sides[0].has_other_voter)))
    }
}
