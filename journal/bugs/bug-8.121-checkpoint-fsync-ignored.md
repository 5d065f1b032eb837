# 8.121: a failed `fsync` in a WAL checkpoint was ignored

- **Found by** a model reading SQLite's behaviour, and reproduced on real peers by another.
- **Symptom.** On 3 peers, writes to `log.sqlite` were dropped and its `fsync` gave EIO, about 450 times in all. No peer reported a failed disk.
  Nothing was lost, also after a kill: the WAL kept every commit, and each later checkpoint copied all of its pages again.
- **Cause.** SQLite discards the result of an automatic checkpoint.
- **Fix.** Automatic checkpoints are off. An append that takes the WAL over 2 MiB runs the checkpoint itself, and fails with it.
- **Cost and limit.** One more `stat` for each append. The checkpoint at the close of a log still reports no error. It keeps the WAL if it fails, and the next one repeats it.
- **Test.** `test_failed_wal_checkpoint_fails_its_append`, which fails the checkpoint with a file size limit.
