# 10.472: retried reads outlast an overload

- **Found by** [the measurements on full links](../full-links.md): at 83% of the capacity, 42% of the answers were still slow 9 to 12 s after an overload.
- **Cause.** Each refused read was retried for 8 s. The clients then held seconds of work, which only the spare 17% could drain.
- **Fix.** For 10 s after one of its reads has been refused until its deadline, a client lets 16 reads retry a 429 at a time. The others raise `OverloadedError` at once.
- **Rejected.** A token bucket for retries would also fail bursts that retries now save completely. This limit begins only once a read has failed anyway.
- **Tests.** `tests/unit/client/test_read_retries.py`.
