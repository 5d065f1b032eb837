# 8.52: a checkpoint of a damaged log discarded the intact state in memory

- **Found by** a model testing the fix of 1.15 on real processes.
- **Symptom.** 64 KiB of each log of 3 running voters were zeroed, and 12 concurrent batches followed. Each voter reported a failed disk, and quarantined its copy 20 s later.
  `recover` offered 0 of 3,010 rows, although no process had stopped (2 of 2 runs). If the periodic verification ran first, all 3 were rewritten, and no row was lost.
  With sequential batches, the voters failed one after another: writes failed meanwhile, and no row was lost (3 runs).
- **Cause.** Deleting the entries that a snapshot includes reads their pages. `ReplicaStore._write_log` passed on `SQLITE_CORRUPT`, which `SqliteDisk._run_job` turned into
  `DiskFailedError`, so the replica closed. Only `verify_files` led to `rewrite_replica`, and under a heavy write load a checkpoint precedes it.
- **Fix.** Every log write classifies its error. An append, a stored vote or a checkpoint that meets damage starts the rewrite at once, and a received snapshot becomes the new replica itself.
  `EIO` in the verification's reads counts as damage too. A rewrite that fails, as on a full disk, used to close the replica: now it frees what it wrote, reports `damaged_copy`, and is repeated.
- **Rejected.** Deleting the damaged files to make room. SQLite reports a transient read error as corruption, so they may be a usable copy.
- **Cost and limits.** Until there is room, the member acts like one whose disk hangs.
- **On a full disk.** A write that failed for lack of space before anything had met the damage still closed the replica, and the next load quarantined it.
  With a damaged snapshot on 3 voters whose disks then filled, none of 10,000 rows returned with the space. Such a failure now first makes the checks of a load, and starts the rewrite if they fail: all rows returned, also after a restart.
  This reads the replica once more before an intact one closes.
  A damaged log on 3 full disks also lost none of 3,510 acknowledged rows.
- **Tests.** `test_checkpoint_of_damaged_log.py`, `tests/unit/raft/driver/test_damaged_logs.py`, `tests/simulation/test_damaged_copies.py`.
