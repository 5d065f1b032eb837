# 8.203: the quarantined copy of a group that merged away was never deleted

- **Found by** a model reading the rule for redundant copies; another reproduced it in the simulator. It loses no data.
- **Symptom.** A member is down while its group merges away, and all other former members restart. At its return it quarantines its copy, and keeps it even if it lacks space.
- **Cause.** A copy is redundant only if a later log of its group shows that it is no fork. The former members keep that log's lineage only in memory.
- **Rejected.** Deleting it without the lineage. A lagging copy then looks like the last intact one of a group that old disks formed again, and merged away.
- **Fix.** Each former member stores its last 16 dissolved groups with its tombstones, in the write that it already made.
- **Wrong at first.** The same fix was once dropped as unproven, because the answer `REMOVED` would outlast restarts and disk rollbacks. But a former member that never restarts has always given that answer, so a restart now equals a pause.
  A rollback only forgets entries, and the receiver still keeps a copy that has forked from the lineage.
- **Test.** `tests/simulation/test_dissolved_group_copies.py`.
