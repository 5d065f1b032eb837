/* What wall-clock readings prove: rules.get_lower_time, rules.get_upper_time and the voters' median.
 *
 * A correct clock reads EARLIEST or LATEST. Up to 2 institutions are faulty, and read anything.
 * Property: the lower time is never above LATEST, and the upper time is never below EARLIEST. With 5
 * or more readings, both are correct, as is the median that request ids are checked against.
 */

#define TOO_EARLY 0
#define EARLIEST 1
#define LATEST 2
#define TOO_LATE 3
#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))

#ifdef WITHOUT_THIRD_READING
#define QUORUM 2
#else
#define QUORUM 3
#endif

#ifdef WITHOUT_MEDIAN
#define LOWER times[count - QUORUM]
#define UPPER times[QUORUM - 1]
#else
#define LOWER times[MIN(count - QUORUM, count / 2)]
#define UPPER times[MAX(QUORUM - 1, (count - 1) / 2)]
#endif

#define IS_CORRECT(time) (EARLIEST <= time && time <= LATEST)

byte times[READINGS], count, faulty_count;

active proctype add_readings() {
    byte time;  /* Readings are added in ascending order. */
end:
    do
    :: time < TOO_LATE -> time++
    :: d_step {
        count < READINGS && IS_CORRECT(time) ->
        times[count] = time;
        count++
    }
    :: d_step {  /* With 7 readings, the median also outvotes a third faulty clock. */
        count < READINGS && faulty_count < 3 ->
        times[count] = time;
        count++;
        faulty_count++
    }
#ifdef WITHOUT_ONE_READING_PER_INSTITUTION
    :: d_step { count < READINGS && faulty_count > 0 -> times[count] = time; count++ }
#endif
    :: d_step {
        count >= QUORUM && (faulty_count <= 2 || count >= 7) ->
        assert(LOWER <= LATEST && UPPER >= EARLIEST);
        assert(count < 5 || IS_CORRECT(LOWER) && IS_CORRECT(UPPER) && IS_CORRECT(times[count / 2]))
    }
    od
}
