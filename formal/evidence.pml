/* The evidence that a recovery election needs: rules.can_win_recovery_election.
 *
 * Three cases are checked for every outdated log:
 * - Any number of disks are lost, with or without a reboot, or old beside their watermarks.
 * - Any 2 disks are old after a reboot, and the election is automatic.
 * - Any number of disks are lost and copied again, and a majority is truthfully confirmed.
 *
 * Property: a recovery election is won only by a log with every committed entry.
 *
 * The log is linear, so a log is the number of its last entry. The voters start as any prefix of the
 * peers, and change one at a time through joint configurations.
 */

#define BIT(n) (1 << (n))
#define HAS(set, n) (((set) >> (n)) & 1)
#define COUNT(set) (HAS(set, 0) + HAS(set, 1) + HAS(set, 2) + HAS(set, 3) + HAS(set, 4))
#define IS_MAJORITY(peers, set) (2 * COUNT((peers) & (set)) > COUNT(set))

byte slots[ENTRIES + 1], old_slots[ENTRIES + 1];  /* Equal unless the configuration is joint. */
byte synced[PEERS];  /* The highest entry that the peer has ever synced. */
byte last = 1, committed = 1;
hidden byte i, found;

#ifdef WITHOUT_EVIDENCE  /* Release 0.4.0 only limited their number. */
#define CAN_ELECT(index) (COUNT(found & (slots[index] | old_slots[index])) <= 2)
#elif defined(WITHOUT_EACH_SET)
#define CAN_ELECT(index) !(IS_MAJORITY(found, slots[index]) && IS_MAJORITY(found, old_slots[index]))
#else
#define CAN_ELECT(index) !(IS_MAJORITY(found, slots[index]) || IS_MAJORITY(found, old_slots[index]))
#endif

/* A peer that has synced beyond `index` votes for it only with a lost or old disk, and then has
 * no watermark or one that is ahead. Any other peer may vouch, which is the worst case. */
#ifdef WITHOUT_WATERMARK_COMPARISON
#define CAN_VOUCH(peer, index) true
#else
#define CAN_VOUCH(peer, index) (synced[peer] <= index)
#endif

/* Two peers can hide that they have synced beyond `index`. Any third one refuses its vote, and
 * so does one whose disk is trusted. */
#ifdef WITHOUT_FOUR_SLOTS  /* Release 0.5.0. */
#define IS_AUTOMATIC(index) true
#elif defined(WITHOUT_FOUR_SLOTS_IN_EACH_SET)
#define IS_AUTOMATIC(index) (COUNT(slots[index] | old_slots[index]) > 3)
#else
#define IS_SAFE_SET(set) (COUNT(set) > 3 || IS_MAJORITY(~found, set))
#define IS_AUTOMATIC(index) (IS_SAFE_SET(slots[index]) && IS_SAFE_SET(old_slots[index]))
#endif

/* A new copy starts after its admission, and so after all that its peer had synced before. Without
 * that rule, 2 new copies could hold any prefix of the log. */
#ifdef WITHOUT_ADMISSION_IN_SNAPSHOT
#define IS_CONFIRMED_MAJORITY(set) (2 * (COUNT(~found & (set)) + 2) > COUNT(set))
#else
#define IS_CONFIRMED_MAJORITY(set) IS_MAJORITY(~found, set)
#endif

#ifdef WITHOUT_EACH_CONFIRMED_SET
#define IS_CONFIRMED(index) \
    (IS_CONFIRMED_MAJORITY(slots[index]) || IS_CONFIRMED_MAJORITY(old_slots[index]))
#else
#define IS_CONFIRMED(index) \
    (IS_CONFIRMED_MAJORITY(slots[index]) && IS_CONFIRMED_MAJORITY(old_slots[index]))
#endif

inline append_entry(new_slots, new_old_slots) {
    slots[last + 1] = new_slots;
    old_slots[last + 1] = new_old_slots;
    last++
}

#define CAN_APPEND (committed == last && last < ENTRIES)
#define CHANGED_SLOTS ((slots[last] & ~BIT(removed) | BIT(added)) & (BIT(PEERS) - 1))

proctype run_peer(byte me) {
end:
    do
    :: d_step {
        synced[me] < last ->
        synced[me]++;
        found = 0;
        for (i : 0 .. PEERS - 1) { found = found | (synced[i] == last -> BIT(i) : 0) }
        committed = (IS_MAJORITY(found, slots[last]) && IS_MAJORITY(found, old_slots[last])
            -> last : committed)
    }
    od
}

/* Either peer may be PEERS, which is none. */
proctype change_voters(byte removed; byte added) {
end:
    do
    :: d_step {
        CAN_APPEND && slots[last] == old_slots[last] && CHANGED_SLOTS != 0 ->
        append_entry(CHANGED_SLOTS, slots[last])
    }
    od
}

/* An old copy can bring back any log as a candidate. */
proctype run_candidate(byte index) {
end:
    do
    :: d_step {
        index < committed ->
        found = 0;
        for (i : 0 .. PEERS - 1) { found = found | (CAN_VOUCH(i, index) -> 0 : BIT(i)) }
        assert(!(CAN_ELECT(index)));
        assert(!(IS_AUTOMATIC(index) && COUNT(found & (slots[index] | old_slots[index])) <= 2));
        assert(!(IS_CONFIRMED(index)))
    }
    od
}

init {
    byte me, other;
    select (me : 1 .. PEERS);
    atomic {
        slots[1] = BIT(me) - 1;
        old_slots[1] = slots[1];
        for (me : 0 .. PEERS - 1) {
            synced[me] = HAS(slots[1], me);
            run run_peer(me)
        }
        for (me : 1 .. ENTRIES) { run run_candidate(me) }
        for (me : 0 .. PEERS) {
            for (other : 0 .. PEERS) { run change_voters(me, other) }
        }
    }
end:
    do
    :: d_step { CAN_APPEND -> append_entry(slots[last], slots[last]) }
    od
}
