# An interrupted Parquet export was a valid, short file

Found by a model testing the file commands. After SIGTERM, 10,000 of 40,000 rows restored with exit code 0.

**Cause.** pyarrow writes the footer whenever its writer is closed or collected, here after the failure
marker.

**Fix.** pyarrow writes to a buffer, and each encoder yields chunks, so the footer reaches the output only
after the last batch. Dropping the writes after the marker was rejected: a footer before it, and then SIGKILL,
would still leave a valid file.

**Test.** `tests/unit/files/test_export_completeness.py`
