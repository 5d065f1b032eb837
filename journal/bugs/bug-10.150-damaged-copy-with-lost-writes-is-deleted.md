# 10.150: a damaged copy with the only instance of acknowledged writes was deleted

**Found by** an independent tester's script, on real processes.

**How it showed.** A given-up peer returned with 300 acknowledged writes in its intact log, and one flipped bit in an older segment. It raised no `lost_writes`, and deleted the copy as redundant once its disk was short.

**Cause.** `summarize_quarantined_copy` verified the segments, and reported any damage as "corrupt". The monitor skipped such a copy, and the cleaner deleted it if every range was healthy. After a recovery, a healthy range can lack writes.

**Fix.** Both read only the log, so `is_redundant` judges a damaged copy like an intact one. The alert names the damage, because `--restore` needs intact hot parts.
If the log is corrupt, its header usually still names the group. The copy stays, with the alert, if a fence may cover that group or the copy has diverged. Without a header, any fence counts.

**Rejected.** Taking the group from the tombstones: a replica that is corrupt at a start leaves none.

**Cost.** Bug 8.203 now also keeps a damaged copy of a dissolved group. A corrupt log of a given-up group alerts even if the recovery has all its writes.

**Still open.** `--restore` cannot use such a copy. That matters only if the other 2 disks of an acknowledged write are lost or damaged too, and then the damaged bytes are their only instance.
Without a record of the log, the later ones give a state that never existed. Without a segment's keys, the plan cannot state which rows it would lose. Restoring only the readable part was not built.

**Test.** The expected failure `test_only_copy_with_lost_writes_can_be_restored`, `test_damaged_copy_with_lost_writes_is_reported_and_kept`, `test_unreadable_log_may_have_lost_writes`.
