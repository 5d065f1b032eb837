# 10.232: joins around a change of leader can exceed `--max-peers` (open)

- **Found by** the review of the fix of [10.124](bug-10.124-peer-limit-exceeded.md).
- **Symptom.** In the simulator, an institution's last slot is granted again after the leader that reserved it has crashed.
- **Cause.** `PeerSlotReservations` are only in that leader's memory. They matter until gossip has spread the first joiner's record.
- **Fix.** None yet. Log the reservations, or let a new leader wait for their lifetime.
- **Test.** `test_reserved_slot_outlives_a_change_of_leader`, an expected failure. It reserves slots, and starts no joiner.
