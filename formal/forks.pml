/* Two histories of one group: raft/core/forks.py.
 *
 * Side 0 is the group. Side 1 starts with a recovery from a strict prefix of side 0's log. Each
 * side has a leader's log, and a member that holds a prefix of it. Both go on with writes, elections
 * and recoveries, and either leader may meet either member or the other leader.
 *
 * Properties: a member never appends to, or deletes, applied entries that its new leader lacks.
 * Side 0 never gives up an entry that it knows as acknowledged. If both leaders have acknowledged
 * their first different entry, side 1 stops. That assumes that the order of the two recoveries is
 * known; rivals.pml checks when it is. If only one has, as when a majority has elected side 1 and the
 * absent voters return with unacknowledged entries, that side continues.
 */

typedef Log {
    byte term[LENGTH + 1];
    bool is_recovery[LENGTH + 1];
    byte last, acknowledged;
    byte member_last, member_acknowledged  /* The member has applied its whole log. */
}

Log logs[2];
byte shared;  /* The last index that the sides share; 0 before the fork. */
hidden byte i, branch;

#define own logs[side]
#define other logs[1 - side]

inline append_entry(term_increment, recovery) {
    own.last++;
    own.term[own.last] = own.term[own.last - 1] + term_increment;
    own.is_recovery[own.last] = recovery
}

/* Recoveries after `shared` have different ids. Side 1's is the later one at the fork. */
inline find_fork_index(own_last) {
    branch = 0;
#ifndef WITHOUT_RECOVERY_LIST
    for (i : shared + 1 .. LENGTH) {
        branch = (branch == 0 && i <= own_last && i <= other.last &&
            (own.is_recovery[i] || other.is_recovery[i]) -> i : branch)
    }
#endif
    skip
}

#ifdef WITHOUT_OLDER_RECOVERY  /* The higher term wins, as in Raft. */
#define WINS_TIE (own.term[own.last] > other.term[other.last])
#else
#define WINS_TIE (other.is_recovery[branch] && (!own.is_recovery[branch] || side == 0))
#endif

#ifdef WITHOUT_ACKNOWLEDGED_INDEX
#define IS_NEWER(known) false
#else
#define IS_NEWER(known) (known >= branch && (other.acknowledged < branch || WINS_TIE))
#endif

proctype run_side(byte side) {
end:
    do
    :: d_step { own.last > 0 && own.last < LENGTH -> append_entry(0, false) }
    :: d_step { own.last > 0 && own.last < LENGTH -> append_entry(1, false) }
    :: d_step { own.last > 0 && own.last < LENGTH -> append_entry(1, true) }
    :: d_step { own.acknowledged < own.last -> own.acknowledged++ }
    :: d_step { own.member_last < own.last -> own.member_last++ }
    :: d_step {
        own.member_acknowledged < own.acknowledged && own.member_acknowledged < own.member_last ->
        own.member_acknowledged++
    }
    :: d_step {  /* The member gets an append or a removal notice from the other side's leader. */
        shared > 0 && other.term[other.last] >= own.term[own.member_last] ->
        find_fork_index(own.member_last);
        if
        :: branch == 0 -> assert(own.member_last <= shared)  /* It follows, or deletes its copy. */
        :: branch > 0 && !IS_NEWER(own.member_acknowledged) ->  /* It quarantines its copy. */
            assert(side == 1 || own.member_acknowledged <= shared)
        :: else
        fi
    }
    :: d_step {
        shared > 0 && own.acknowledged > shared && other.acknowledged > shared ->
        find_fork_index(own.last);
        assert(branch > 0 && IS_NEWER(own.acknowledged) == (side == 0))
    }
    :: d_step {
        shared > 0 && own.acknowledged > shared && other.acknowledged <= shared ->
        find_fork_index(own.last);
        assert(branch == 0 || IS_NEWER(own.acknowledged))
    }
    :: atomic {
        side == 1 && shared == 0 && other.last > 1 ->
        select (shared : 1 .. LENGTH - 1);
        shared = (shared < other.last -> shared : other.last - 1);
        d_step {
            for (i : 1 .. shared) {
                own.term[i] = other.term[i];
                own.is_recovery[i] = other.is_recovery[i]
            }
            own.last = shared;
            append_entry(1, true)
        }
    }
    od
}

init {
    atomic {
        logs[0].last = 1;
        logs[0].term[1] = 1;
        run run_side(0);
        run run_side(1)
    }
}
