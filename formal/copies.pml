/* What a group of 3 voters lets a read return: `Leader._limit_commit_by_copies`, `read_acknowledged`.
 *
 * The log is the current leader's, and each disk holds a prefix of it. Any voter may stop syncing,
 * the leader too. A control entry is a term's first, a configuration, or a command that is not
 * deferrable. Reads return the committed entries, once the term's first entry is among them.
 *
 * Properties:
 * - An acknowledged write, and each write in a durable listing, is on 3 disks.
 * - So is each write that another read returns, unless a control entry or a transfer followed it.
 * - Each read returns all acknowledged writes.
 * - A control entry commits with 2 disks.
 */

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define PREFIX(index) ((1 << (index)) - 1)  /* The set of the entries up to `index`. */

byte synced[3];
#define COPIED_INDEX MIN(synced[0], MIN(synced[1], synced[2]))
#define MAJORITY_INDEX MAX(MIN(synced[0], synced[1]), MIN(MAX(synced[0], synced[1]), synced[2]))

byte last_index = 1, first_index = 1, commit_index, acknowledged_index;
byte write_index, control_index = 1;  /* The last of each kind in this term. */
bool is_transferring;

/* For the properties. */
byte writes;  /* A set of entries. */
byte exempt_index = 1;  /* A control entry or a transfer followed the entries up to here. */

#define IS_ON_3_DISKS(entries) (((entries) & writes & ~PREFIX(COPIED_INDEX)) == 0)
#define CAN_APPEND (last_index < ENTRIES && !is_transferring)
#define CAN_READ (commit_index >= first_index)

#if defined(WITHOUT_COPY_LIMIT)
#define COMMITTABLE_INDEX MAJORITY_INDEX
#elif defined(WITHOUT_REQUIRED_INDEX)
#define COMMITTABLE_INDEX COPIED_INDEX
#else
#define COMMITTABLE_INDEX (write_index <= commit_index || is_transferring -> \
    MAJORITY_INDEX : MIN(MAJORITY_INDEX, MAX(COPIED_INDEX, control_index)))
#endif

#ifdef WITHOUT_THIRD_DISK
#define DURABLE_INDEX commit_index
#else
#define DURABLE_INDEX MIN(commit_index, COPIED_INDEX)
#endif

#ifdef WITHOUT_DURABLE_WAIT
#define CAN_LIST_DURABLY CAN_READ
#else
#define CAN_LIST_DURABLY (CAN_READ && acknowledged_index >= commit_index)
#endif

#ifdef WITHOUT_EXEMPTION
#define EXEMPT_ENTRIES 0
#else
#define EXEMPT_ENTRIES PREFIX(exempt_index)
#endif

inline append_control_entry() {
    last_index++;
    control_index = last_index;
    exempt_index = last_index
}

active [3] proctype run_voter() {
end:
    do
    :: d_step { synced[_pid] < last_index -> synced[_pid]++ }
    :: d_step {  /* It wins an election, with one other vote. */
        synced[_pid] >= MAJORITY_INDEX && synced[_pid] < ENTRIES ->
        last_index = synced[_pid];
        writes = writes & PREFIX(last_index);
        synced[0] = MIN(synced[0], last_index);
        synced[1] = MIN(synced[1], last_index);
        synced[2] = MIN(synced[2], last_index);
        assert(last_index >= commit_index);
        append_control_entry();
        first_index = last_index;
        write_index = 0;
        is_transferring = false
    }
    od
}

active proctype lead_group() {
end:
    do
    :: d_step { CAN_APPEND -> writes = writes | 1 << last_index; last_index++; write_index = last_index }
    :: d_step { CAN_APPEND -> append_control_entry() }
    :: d_step {  /* A barrier, an eviction or a floor correction. */
        CAN_APPEND ->
        last_index++;
#ifdef WITHOUT_DEFERRAL
        control_index = last_index
#endif
    }
    :: d_step { !is_transferring -> is_transferring = true; exempt_index = last_index }
    :: is_transferring = false
    :: d_step {
        COMMITTABLE_INDEX >= first_index -> commit_index = MAX(commit_index, COMMITTABLE_INDEX)
    }
    :: d_step { CAN_READ -> acknowledged_index = MAX(acknowledged_index, DURABLE_INDEX) }
    :: d_step {
        assert(IS_ON_3_DISKS(PREFIX(acknowledged_index)));
        assert(!CAN_LIST_DURABLY || IS_ON_3_DISKS(PREFIX(commit_index)));
        assert(!CAN_READ || IS_ON_3_DISKS(PREFIX(commit_index) & ~EXEMPT_ENTRIES));
        assert(!CAN_READ || commit_index >= acknowledged_index);
        assert(MAJORITY_INDEX < control_index || COMMITTABLE_INDEX >= control_index)
    }
    od
}
