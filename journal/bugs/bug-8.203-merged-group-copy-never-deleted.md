# 8.203: the quarantined copy of a group that merged away is never deleted (open)

- **Found by** a model reading the rule for redundant copies; another reproduced it in the simulator. It loses no data.
- **Symptom.** A member is down while its group merges away, and all other former members restart. At its return it quarantines its copy, and keeps it even if it lacks space.
- **Cause.** A copy is redundant only if a later log of its group shows that it is no fork. The former members keep that log's lineage only in memory.
- **Why it stays.** Without the lineage, a lagging copy looks like the last intact one of a group that old disks formed again, and merged away. Deleting it could lose writes.
- **Attempt.** Each former member stored `dissolved_groups` on disk, and loaded it at its start. Both cases of the test passed, as did `test_forks.py`. It was not kept, because it was not shown to be safe. The stored answer, `REMOVED`, makes another peer delete its copy, and a join avoids the stored groups. Both would now outlast restarts and disk rollbacks, although old disks can form a group with the same id again. No loss was observed, but no random seeds were run, and the bug costs only disk space.
- **Test.** `tests/simulation/test_dissolved_group_copies.py`, of which one case is expected to fail.
