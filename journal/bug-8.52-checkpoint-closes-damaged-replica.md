# 8.52: a checkpoint of a damaged log discards the intact state in memory (open)

- **Found by** a model testing the fix of 1.15 on real processes.
- **Symptom.** 64 KiB of each log of 3 running voters were zeroed, and 12 concurrent batches followed. Each voter reported a failed disk, and quarantined its copy 20 s later.
  `recover` offered 0 of 3,010 rows, although no process had stopped (2 of 2 runs). If the periodic verification ran first, all 3 were rewritten, and no row was lost.
  With sequential batches, the voters failed one after another: writes failed meanwhile, and no row was lost (3 runs).
- **Cause.** Deleting the entries that a snapshot includes reads their pages. `ReplicaStore._write_log` passes on `SQLITE_CORRUPT`, which `SqliteDisk._run_job` turns into
  `DiskFailedError`, so the replica closes. Only `verify_files` leads to `rewrite_replica`, and under a heavy write load a checkpoint precedes it.
- **Fix.** None was tried. A log write could classify its error with `_is_corruption`, and start the same rewrite.
- **Test.** Expected to fail: `test_damaged_log_page_is_reported_as_corruption[True]`.
