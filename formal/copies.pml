/* What a group of 3 voters lets a read return: raft/core/leader.py, replica/reads/freshness.py.
 *
 * The log is the current leader's, and each disk holds a prefix of it. Any voter may stop syncing,
 * the leader too. A control entry is a term's first, a configuration, or a command that is not
 * deferrable. A read returns the committed entries, once the term's first entry is among them,
 * unless one of them is a write beyond the acknowledged index that its voter has stored.
 *
 * Properties:
 * - Each write that a read returns, or that a client got a reply for, is on 3 disks.
 * - Each read returns all writes with a reply, and no voter refuses a read because of one.
 * - A read waits for a write only after a control entry or a transfer has followed it.
 * - A control entry commits with 2 disks.
 */

#define MIN(a, b) ((a) < (b) -> (a) : (b))
#define MAX(a, b) ((a) > (b) -> (a) : (b))
#define PREFIX(index) ((1 << (index)) - 1)  /* The set of the entries up to `index`. */

byte synced[3];
byte stored[3];  /* The acknowledged index on each disk. A restart forgets any higher one. */
#define COPIED_INDEX MIN(synced[0], MIN(synced[1], synced[2]))
#define MAJORITY_INDEX MAX(MIN(synced[0], synced[1]), MIN(MAX(synced[0], synced[1]), synced[2]))

byte last_index = 1, first_index = 1, commit_index, acknowledged_index, reply_index;
byte write_index, control_index = 1;  /* The last of each kind in this term. */
byte confirmation_index, confirmed_index;  /* An entry, and the acknowledged index before it. */
bool is_transferring;

/* For the properties. */
byte writes;  /* A set of entries. */
byte exempt_index = 1;  /* A control entry or a transfer followed the entries up to here. */

#define WRITES_AFTER(index, entries) ((entries) & writes & ~PREFIX(index))
#define IS_ON_3_DISKS(entries) (WRITES_AFTER(COPIED_INDEX, entries) == 0)
#define CAN_APPEND (last_index < ENTRIES && !is_transferring)
#define IS_SERVING (commit_index >= first_index)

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

#ifdef WITHOUT_READ_WAIT
#define CAN_READ IS_SERVING
#else
#define CAN_READ (IS_SERVING && WRITES_AFTER(acknowledged_index, PREFIX(commit_index)) == 0)
#endif

#ifdef WITHOUT_CONFIRMATION
#define REPLY_INDEX acknowledged_index
#else
#define REPLY_INDEX (acknowledged_index >= confirmation_index -> confirmed_index : 0)
#endif

inline append_control_entry() {
    last_index++;
    control_index = last_index;
    exempt_index = last_index
}

active [3] proctype run_voter() {
end:
    do
    :: d_step {  /* An append that precedes the confirmation may have been sent at any time. */
        synced[_pid] < last_index ->
        synced[_pid]++;
        if
        :: synced[_pid] == confirmation_index -> stored[_pid] = MAX(stored[_pid], confirmed_index)
        :: else
        fi
    }
    :: d_step {  /* It restarts, and wins an election with one other vote. */
        synced[_pid] >= MAJORITY_INDEX && synced[_pid] < ENTRIES ->
        last_index = synced[_pid];
        writes = writes & PREFIX(last_index);
        synced[0] = MIN(synced[0], last_index);
        synced[1] = MIN(synced[1], last_index);
        synced[2] = MIN(synced[2], last_index);
        assert(last_index >= commit_index);
        append_control_entry();
        first_index = last_index;
        acknowledged_index = stored[_pid];
        write_index = 0;
        confirmation_index = 0;
        confirmed_index = 0;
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
    :: d_step {  /* The model has one confirmation in flight at a time. */
        last_index < ENTRIES && acknowledged_index >= confirmation_index &&
        confirmed_index < MIN(acknowledged_index, write_index) ->
        last_index++;
        confirmation_index = last_index;
        confirmed_index = acknowledged_index
    }
    :: d_step { !is_transferring -> is_transferring = true; exempt_index = last_index }
    :: is_transferring = false
    :: d_step {
        COMMITTABLE_INDEX >= first_index -> commit_index = MAX(commit_index, COMMITTABLE_INDEX)
    }
    :: d_step { IS_SERVING -> acknowledged_index = MAX(acknowledged_index, DURABLE_INDEX) }
    :: reply_index = MAX(reply_index, REPLY_INDEX)
    :: d_step {
        assert(IS_ON_3_DISKS(PREFIX(reply_index)));
        assert(!CAN_READ || IS_ON_3_DISKS(PREFIX(commit_index)));
        assert(!IS_SERVING || commit_index >= reply_index);
        assert(WRITES_AFTER(MIN(stored[0], MIN(stored[1], stored[2])), PREFIX(reply_index)) == 0);
        assert(!IS_SERVING || IS_ON_3_DISKS(PREFIX(commit_index) & ~PREFIX(exempt_index)));
        assert(MAJORITY_INDEX < control_index || COMMITTABLE_INDEX >= control_index)
    }
    od
}
