# 10.471: merges and checkpoints delay the log's syncs on a shared disk

- **Found by** the measurements of 0.6.0, where single writes took up to 23 s after a bulk load, and again by [the overload matrix](../overload-matrix.md).
- **Symptom.** With 5 peers on one disk of 6 MiB/s, single writes stalled for up to 10 s, also after the load had ended.
- **Cause.** A merge or a checkpoint synced 8 MiB at once. The log's next sync queued behind that in the device, once for each peer that shared it.
- **Fix.** Before such a sync, the file is written back in pieces of 256 KiB, one at a time (`sync_file_range`). A failed piece counts as a failed sync, since the kernel reports an error only once.
- **Rejected.** Syncing each piece would commit the file system's journal each time, and would write the small segments that are merged away before any sync.
- **Tests.** `tests/unit/storage/test_write_back.py`.
