/* When a process may keep its member id: raft/driver/startup.py, storage/watermark.py.
 *
 * Properties: an id never runs twice at once, and never runs behind a state that it has reported.
 * disks.pml assumes both.
 *
 * One peer has 2 directories on each of 2 hosts. Any directory may be copied over a stopped one.
 * A state is a number that only rises. Directory 0 starts as release 0.3.0 left it,
 * with no watermark. The file may be unlinked at any time, which frees its lock.
 */

#define DIRECTORIES 4
#define HOST(directory) ((directory) / 2)

typedef Watermark { byte id, state }  /* The id is 0 if there is no file. */

byte disk[DIRECTORIES];
byte running_id[DIRECTORIES];
Watermark watermarks[DIRECTORIES];
bool is_unlinked[DIRECTORIES];  /* The process has its record in a file without a name. */
byte unlinked_state[DIRECTORIES];
byte reported[IDS + 1];
byte last_id = 1;

#define mark watermarks[2 * HOST(me)]

#ifdef WITHOUT_LOCK
#define IS_LOCKED false
#else
#define IS_LOCKED (running_id[me ^ 1] != 0 && !is_unlinked[me ^ 1])
#endif

#ifdef WITHOUT_COMPARISON
#define MATCHES(file) (file.id != 0)
#else
#define MATCHES(file) (file.id != 0 && disk[me] >= file.state)
#endif

proctype run_directory(byte me) {
end:
    do
    :: d_step {  /* Start. */
        running_id[me] == 0 && !IS_LOCKED && last_id < IDS ->
        if
        :: MATCHES(mark)
#ifdef WITHOUT_NEW_ID  /* Release 0.3.0 caught up, and then went on under the stored id. */
        :: else -> disk[me] = reported[1]; mark.id = 1
#else
        :: else -> last_id++; mark.id = last_id
#endif
        fi;
        mark.state = disk[me];
        assert(disk[me] >= reported[mark.id]);
        assert(mark.id != running_id[0] && mark.id != running_id[1]);
        assert(mark.id != running_id[2] && mark.id != running_id[3]);
        running_id[me] = mark.id
    }
    :: d_step { running_id[me] != 0 && disk[me] < STATES -> disk[me]++ }
    :: d_step {  /* Write the watermark, and only then reply. */
        running_id[me] != 0 && !is_unlinked[me] ->
        mark.state = disk[me];
        reported[running_id[me]] = disk[me]
    }
    :: d_step {  /* Unlink the file. */
        running_id[me] != 0 && !is_unlinked[me] ->
        is_unlinked[me] = true; unlinked_state[me] = mark.state; mark.id = 0; mark.state = 0
    }
    :: d_step {  /* Create it again, or stop if another process has taken it. */
        is_unlinked[me] ->
        if
        :: mark.id == 0 -> mark.id = running_id[me]; mark.state = unlinked_state[me]
        :: else -> running_id[me] = 0
        fi;
        is_unlinked[me] = false; unlinked_state[me] = 0
    }
    :: d_step { running_id[me] = 0; is_unlinked[me] = false; unlinked_state[me] = 0 }
    :: d_step { running_id[me] == 0 -> disk[me] = disk[me ^ 1] }
    :: d_step { running_id[me] == 0 -> disk[me] = disk[me ^ 2] }
    :: d_step {  /* Reboot. */
        running_id[me] = 0; running_id[me ^ 1] = 0;
        watermarks[me].id = 0; watermarks[me].state = 0;
        watermarks[me ^ 1].id = 0; watermarks[me ^ 1].state = 0;
        is_unlinked[me] = false; is_unlinked[me ^ 1] = false
    }
    od
}

init {
    atomic {
        reported[1] = 1;
        disk[0] = 1;
        run run_directory(0); run run_directory(1); run run_directory(2); run run_directory(3)
    }
}
