# 8.184: a peer exited at its start on a disk without free inodes

- **Found by** a model testing [the fix of 8.169](bug-8.169-start-on-full-disk-exits.md) on real processes.
- **Symptom.** A stopped peer's tmpfs had free bytes, but no inodes. The peer exited with "No space left on device", and `recover` listed it as unreachable and planned without its copy.
- **Cause.** A failed load was retried only if the file system reported few free bytes.
- **Fix.** ENOSPC and EDQUOT raised `DiskFullError`, after which the peer also waited. On real processes, `recover` refused until inodes were free, and then restored all 1,000 rows.
- **Cost.** None.
- **Simplified.** The fourth fix of [8.104](bug-8.104-returning-copy-during-recovery.md) repeats the whole start after any disk error, so the retry of the load and `DiskFullError` were removed.
- **Tests.** `test_recovery_is_refused_while_a_peer_waits_for_space`, on real processes, and `test_failed_load_reports_the_cause`.
- **Retest.** Real peers started on 14 full, inode-less, read-only or unreadable directories, before and after that removal. In 3, the peer exited with a copy: [8.190](bug-8.190-control-socket-error-exits.md). Quotas were not tried.
