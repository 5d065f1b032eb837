# 10.234: the log of a member with a slow disk exceeds its memory budget (open)

- **Found by** the review of the [memory budget](../memory-budget.md).
- **Symptom.** In the simulator, a follower with a hanging disk holds 15 MB of entries under a budget of 8 MiB. No shortage was shown on real peers.
- **Cause.** Constants bound the unsynced entries: 64 MiB on a follower, and 256 MiB on a leader. The budget does not count frames that are being received either.
- **Fix.** None yet. A follower would have to tell its leader how much it can take.
- **Test.** `test_follower_with_a_hanging_disk_keeps_its_log_within_the_budget`, an expected failure. It passes with a working disk. No test covers the leader or the frames.
