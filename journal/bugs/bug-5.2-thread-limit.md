# 5.2: one failed thread start ended the disk thread

- **Found by** two models, one testing storage and one reviewing the code.
- **Symptom.** After a brief thread limit, no write succeeded again, and the processes stayed alive.
- **Cause.** The disk thread started each checkpoint's thread outside its error handling, so the `RuntimeError` ended it.
- **Fix.** If the thread cannot start, the disk thread saves the snapshot itself. Failing the checkpoint was rejected: that counts as a failed disk, and
  peers under one shared limit would all close their replicas. The resolver had the same mistake; there it is now a failed lookup, which uses the last addresses.
  The exit timer falls back to `SIGALRM`. A worker thread that cannot start fails its task ([5.3](bug-5.3-failed-background-task.md)).
- **Cost.** At the thread limit, appends waited for the checkpoint, until [8.66](bug-8.66-thread-start-hangs.md) made its thread permanent.
- **Tests.** `test_snapshot_is_saved_while_no_thread_can_start`, `test_failed_thread_start_is_a_failed_lookup`.
