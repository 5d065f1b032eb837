# 8.135: a compressed export lost bytes after a short write

- **Found by** a model testing the fix of 3.2.
- **Symptom.** `export --output backup.jsonl.gz`, where that name is a link to `/dev/fd/N` of a non-blocking pipe, exited with 0. The data could not be decompressed.
- **Cause.** A descriptor is written without a buffer, and `GzipFile` ignores the count that `write` returns.
- **Fix.** The compressor writes through `write_all`. It has no cost.
- **Test.** `test_short_writes_lose_no_compressed_bytes` in `tests/unit/files/test_export_completeness.py`.
- **A second model tried** a non-blocking pipe with a late reader. All 60,000 rows arrived.
