/* The commit index that the winner of a recovery election restores: Node._restore_commit_index.
 *
 * Property: after any restart, a member's entries up to its acknowledged index are the acknowledged
 * ones, although its disk may have had uncommitted entries of an earlier term at those indices.
 *
 * An entry is its term. Each leader has the acknowledged entries, which disks.pml checks.
 */

#define MIN(a, b) ((a) < (b) -> (a) : (b))

typedef Log { byte terms[ENTRIES + 1]; byte last, acknowledged }

Log leader, memory, disk;
byte term = 1;
hidden byte i;

inline copy_log(target, source) {
    for (i : 1 .. ENTRIES) { target.terms[i] = source.terms[i] }
    target.last = source.last;
    target.acknowledged = source.acknowledged
}

#ifdef WITHOUT_MATCHED_INDEX
#define MATCHED_INDEX ENTRIES
#else
#define MATCHED_INDEX index
#endif

/* A heartbeat that names entry `index`, or an append of that entry. */
proctype receive_append(byte index) {
end:
    do
    :: d_step {
        index <= leader.last && memory.terms[index - 1] == leader.terms[index - 1] ->
        if
        :: memory.terms[index] != leader.terms[index] ->
            for (i : index .. ENTRIES) { memory.terms[i] = 0 }
            memory.terms[index] = leader.terms[index];
            memory.last = index
        :: else
        fi;
        if
        :: MIN(leader.acknowledged, MATCHED_INDEX) > memory.acknowledged ->
            memory.acknowledged = MIN(leader.acknowledged, MATCHED_INDEX)
        :: else
        fi
    }
    od
}

/* The next leader's log ends at `index`. */
proctype change_leader(byte index) {
end:
    do
    :: d_step {
        term < TERMS && leader.acknowledged <= index && index <= leader.last ->
        term++;
        for (i : index + 1 .. ENTRIES) { leader.terms[i] = 0 }
        leader.last = index
    }
    od
}

active proctype run_group() {
end:
    do
    :: d_step { leader.last < ENTRIES -> leader.last++; leader.terms[leader.last] = term }
    :: d_step { leader.terms[leader.last] == term -> leader.acknowledged = leader.last }
    :: d_step { copy_log(disk, memory) }
#ifdef WITHOUT_ONE_WRITE
    :: disk.acknowledged = memory.acknowledged
#endif
    :: d_step {  /* Restart, and win a recovery election. */
        copy_log(memory, disk);
        for (i : 1 .. MIN(memory.acknowledged, memory.last)) {
            assert(i <= leader.acknowledged && memory.terms[i] == leader.terms[i])
        }
        skip
    }
    od
}

init {
    byte index;
    atomic {
        run change_leader(0);
        for (index : 1 .. ENTRIES) {
            run receive_append(index);
            run change_leader(index)
        }
    }
}
