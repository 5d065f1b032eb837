# 8.173: a retained copy can use a live range's disk reserve

- **Found by** a model testing rebalancing, which suspected it. Another reproduced it in the simulator, not on real peers.
- **Symptom.** A member missed a handoff of half of its rows to a group that was then lost. With a disk of 2.6 times its former range, its retained copy left less than the reserve. At 2.8 times, it did not.
  A range refuses registrations while it lacks 3 voters with room.
- **Cause.** `save_capture` needs room for the copy and the margin, but not for the live range's next snapshot.
- **Failed attempt.** With that room required too, the test ended in the same state: a quarantined copy, and a member within its reserve.
- **Why it is open.** The disk cannot hold both. The copy may be the last one of its keys, and a member that leaves instead takes a voter from the range.
- **Test.** `tests/simulation/test_retention_reserve.py`. After a handoff of half of the rows, it now passes from 2.02 times the former range, and at 2.0 the range lacks its reserve without any copy.
  A smaller handoff frees less, so the bug remains: for a tenth of the rows, at 2.3 times and not at 2.6. One such case is expected to fail.
- **Read again** for a smaller fix. Saving only the dropped keys would halve the copy here, but not after a larger handoff, and recovery takes each copy for a whole log. It was not tried.
