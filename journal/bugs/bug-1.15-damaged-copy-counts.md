# 1.15: a damaged copy counted until its peer restarted

- **Found by** a model reading the documented limits.
- **Symptom.** The files of all voters could be damaged one after another without any sign. After a restart, no copy was left.
- **Cause.** Checksums were verified only at start, and a running member reads only its memory.
- **Fix.** Each member periodically reads its snapshot past the page cache, and reopens its log with the checks of a start. If either is damaged, it writes the replica again from memory,
  and reports no sync meanwhile.
- **Rejected.** Quarantining the copy, as a start does, would discard intact state in memory, perhaps on all voters at once. Reading the log through its open connection would miss damage to cached pages.
- **Cost.** 128 KiB/s of reads on average. Appends wait while the log is checked. Damage is unnoticed for up to one period: a minute for small ranges, 13 minutes for 100 MiB.
- **Tests.** `tests/unit/storage/test_verification.py`, `test_damaged_copies_are_rewritten_before_a_restart_needs_them`.
- **Expected to fail.** `test_damaged_logs_on_full_disks_survive_a_restart`: without space for the rewrite, only the memory is intact.
