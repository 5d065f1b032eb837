# 8.184: a peer exited at its start on a disk without free inodes

- **Found by** a model testing [the fix of 8.169](bug-8.169-start-on-full-disk-exits.md) on real processes.
- **Symptom.** A stopped peer's tmpfs had free bytes, but no inodes. The peer exited with "No space left on device", and `recover` listed it as unreachable and planned without its copy.
- **Cause.** A failed load was retried only if the file system reported few free bytes.
- **Fix.** ENOSPC and EDQUOT raise `DiskFullError`, after which the peer also waits. On real processes, `recover` refused until inodes were free, and then restored all 1,000 rows.
- **Cost.** None.
- **Limit.** Quotas were not tried. SQLite reports an exceeded one as an I/O error, so the peer may still exit: the open part of [8.104](bug-8.104-returning-copy-during-recovery.md).
- **Tests.** `test_recovery_is_refused_while_a_peer_cannot_finish_its_start`, `test_failed_load_reports_whether_the_disk_is_full`.
