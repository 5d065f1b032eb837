# A joining peer installed a truncated snapshot

**Found by** a model testing replication: after a failed allocation on the source and a reset connection, a peer served 4,100 of 20,000 rows as
complete.

**Cause.** A generator that has raised looks exhausted, so the repeated request got a chunk that was marked as the last.

**Fix.** A transfer whose capture has failed refuses all later requests. A receiver distrusts the last chunk from a peer of 0.4.0 if it followed a
retry. Writing a snapshot file, which is repeated after EMFILE, now fails if the error came from the segments.

**Tests.** `test_failed_capture_is_not_the_end_of_a_snapshot`, and `tests/unit/storage/test_snapshot_file.py`.
