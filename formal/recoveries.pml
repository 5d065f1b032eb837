/* Which copy a recovery keeps if earlier ones were rivals: `find_sides` and recovery/ranking.py.
 *
 * Two survivors of a lost group cannot reach each other. Each has a prefix of its committed log, or
 * more entries of an earlier term that never committed. Each recovers the range up to RUNS times, at
 * any free higher generation, and takes writes after its first run. Then they meet, and a settlement
 * chooses a copy, or waits for `--keep`.
 *
 * Properties: a settlement without an operator keeps every write that either side has. It waits
 * only if each side has a write that the other lacks.
 */

#define LENGTH 2
#define INDEX(s) (sides[s].has_uncommitted_entries -> LENGTH + 1 : sides[s].prefix_length)
#define HAS_OLD_WRITE(s) (sides[s].prefix_length >= write_index)
#define HAS_OWN_WRITES(s) (sides[s].has_new_writes || (HAS_OLD_WRITE(s) && !HAS_OLD_WRITE(1 - s)))

/* `Restoration.includes`. Positions, unlike indices, order the logs as their prefixes do. */
#define COMMAND_POSITION(s) (HAS_OLD_WRITE(s) -> write_index : 0)
#if defined(WITHOUT_MISSED_COPIES)
#define IS_MISSED(s) false
#elif defined(WITHOUT_COMMAND_POSITION)
#define IS_MISSED(s) (sides[s].prefix_length > sides[1 - s].prefix_length)
#else
#define IS_MISSED(s) (COMMAND_POSITION(s) > sides[1 - s].prefix_length)
#endif

byte write_index;  /* Of the lost group's last write. */

typedef Side {
    byte prefix_length;
    bool has_uncommitted_entries;
    bool has_new_writes;  /* The truth, which the rule cannot read. */
    byte generation, run_count;
    bool is_written = true;  /* `CopyVersion.is_written`, of the present copy. */
    bool was_source_written[RUNS]  /* The same, in the `Restoration` of each run's fence. */
}

Side sides[2];
bool is_used[GENERATIONS + 1];
bool is_changed[2];

inline choose_log(side) {
    if
    :: sides[side].has_uncommitted_entries = true
    :: select (drawn : 0 .. LENGTH); sides[side].prefix_length = drawn; drawn = 0
    fi
}

inline run_recovery(side) {
    select (drawn : 1 .. GENERATIONS);
    if
    :: drawn > sides[side].generation && !is_used[drawn] && sides[side].run_count < RUNS ->
        is_used[drawn] = true;
        sides[side].was_source_written[sides[side].run_count] = sides[side].is_written;
        sides[side].run_count++;
        sides[side].generation = drawn;
        sides[side].is_written = false
    :: else
    fi;
    drawn = 0
}

inline apply_write(side) {
    sides[side].run_count > 0 -> sides[side].is_written = true; sides[side].has_new_writes = true
}

/* Follows the restorations back to a written copy. Run 0 stands for the lost group. */
inline resolve_version(side) {
    origin = sides[side].run_count;
    is_origin_written = sides[side].is_written;
    do
    :: !is_origin_written ->
#ifdef WITHOUT_RESTORATIONS
        origin = 1;
#endif
        origin--;
        is_origin_written = sides[side].was_source_written[origin]
    :: else -> break
    od;
    is_changed[side] = origin > 0
}

init {
    byte drawn, origin;
    bool is_origin_written;
    bit kept;
    atomic {
        select (write_index : 1 .. LENGTH);
        choose_log(0);
        choose_log(1)
    };
    do
    :: atomic { run_recovery(0) }
    :: atomic { run_recovery(1) }
    :: atomic { apply_write(0) }
    :: atomic { apply_write(1) }
    :: sides[0].run_count > 0 && sides[1].run_count > 0 -> break
    od;
    atomic {
        resolve_version(0);
        resolve_version(1);
        is_changed[0] = is_changed[0] || IS_MISSED(0);
        is_changed[1] = is_changed[1] || IS_MISSED(1);
        if
#ifndef WITHOUT_OPERATOR
        :: is_changed[0] && is_changed[1] ->
            assert(HAS_OWN_WRITES(0) && HAS_OWN_WRITES(1));
            goto finished
#endif
#ifdef WITHOUT_CHANGED_COPIES  /* Release 0.4.0. */
        :: kept = sides[1].generation > sides[0].generation
#endif
        :: is_changed[0] != is_changed[1] -> kept = is_changed[1]
        :: else -> kept = INDEX(1) > INDEX(0)
        fi;
        assert(!HAS_OWN_WRITES((1 - kept)))
    };
finished:
    skip
}
