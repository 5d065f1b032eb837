# 10.88: under congestion, a waiting write is refused after 37 s of its 60 s

- **Found by** reading the fix of [10.85](bug-10.85-window-starves-batches.md), and shown on a virtual clock. A burst of concurrent calls that congests a range, and needs 45 s, has its last calls refused unsent. A client of 0.6.0 keeps trying until 58 s.
- **Cause.** A call that had sent nothing kept 8 s for an attempt, and always 15 s for a retry.
- **Fix.** The retry gets twice the duration of the client's last attempt, and at most those 15 s. So a call waits for up to 52 s while attempts are fast, and for 37 s only while they take over 7 s.
- **Rejected.** Serving the newest call first would need no reserve, but starves some callers of a closed loop. A duration for each URL failed the test: an unused URL has none.
- **Test.** `test_burst_that_fits_its_timeout_is_saved`.
