# 6.11: HTTPS cut off a slow reader

- **Found by** a model testing the HTTP server.
- **Symptom.** A 600 kB page, read at 48 kbit/s with `Connection: close`, ended early.
- **Cause.** A TLS transport's buffer size omits the TCP transport below it, and `close` discards that after 30 s.
- **Fix.** A TLS connection closes once the kernel holds no unacknowledged byte, or after 15 s without progress. A longer shutdown timeout was rejected: it would let stalled clients hold connections.
- **Cost.** The close of a TLS connection can come 0.1 s later.
- **Tests.** `tests/unit/http/test_valid_requests.py`.
