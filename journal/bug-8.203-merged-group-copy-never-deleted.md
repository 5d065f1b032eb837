# 8.203: the quarantined copy of a group that merged away is never deleted (open)

- **Found by** a model reading the rule for redundant copies; another reproduced it in the simulator. It loses no data.
- **Symptom.** A member is down while its group merges away, and all other former members restart. At its return it quarantines its copy, and keeps it even if it lacks space.
- **Cause.** A copy is redundant only if a later log of its group shows that it is no fork. The former members keep that log's lineage only in memory.
- **Why it stays.** Without the lineage, a lagging copy looks like the last intact one of a group that old disks formed again, and merged away. Deleting it could lose writes.
- **Not attempted.** Storing the lineages of dissolved groups would end the usual case.
- **Test.** `tests/simulation/test_dissolved_group_copies.py`, of which one case is expected to fail.
