# 8.61: the web page got 500 without a free file descriptor

- **Found by** a model testing resource limits.
- **Symptom.** `GET /`, its assets and `/v1/status?memory=true` answered "internal error" on an open connection.
- **Cause.** Each request opened a file.
- **Fix.** The assets are read at the start. The memory measurement is refused as `overloaded`.
- **Cost.** Each peer keeps the assets in memory.
- **Test.** `test_inspection_without_a_free_file_descriptor` in `tests/unit/http/test_valid_requests.py`.
