# 10.88: under congestion, a waiting write is refused after 37 s of its 60 s

- **Found by** reading the fix of [10.85](bug-10.85-window-starves-batches.md), and shown on a virtual clock. A burst of concurrent calls that congests a range, and needs 45 s, has its last calls refused unsent. A client of 0.6.0 keeps trying until 58 s.
- **Not seen** on real peers on loopback, where 300 concurrent calls of 5,000 rows took 48 s, and all succeeded.
- **Cause.** A call that has sent nothing keeps 23 s for an attempt and a retry.
- **Open.** Under a lasting overload, every call starts at the end of its wait, so a smaller reserve would probably turn refusals into unknown outcomes. That was not measured. A larger `timeout` lengthens the wait.
- **Test.** `test_burst_that_fits_its_timeout_is_saved`, expected to fail for 45 s.
