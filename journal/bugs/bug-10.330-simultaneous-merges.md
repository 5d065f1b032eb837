# 10.330: after a bulk load, all members merge and write their tables at once

- **Found by** the measurements of release 0.6.0, on 1,000 peers with one disk.
- **Symptom.** For about a minute after the load, single writes took up to 23 s.
- **Cause.** Within 16 s, every member merged its whole table. The replaced files counted toward a checkpoint, although it would write as much as it freed, so 42 GB reached the disk ahead of the logs' syncs.
- **Fix.** Only the space that a checkpoint would free counts. A standby member does not merge for searches, and a new reader does so once it has served enough of them. [The decision](../member-costs.md) has the figures.
- **Test.** `test_merge_calls_for_a_checkpoint_only_if_that_frees_space` and `test_standby_member_merges_for_searches_only_once_it_has_served_many`.
