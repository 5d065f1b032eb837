# 8.101: one publisher's old keys stalled the retries of others

- **Found by** a model that tried to break the fix of 2.5.
- **Symptom.** One publisher sent keys that were 60 s old on 400 connections. Another's writes with keys of that age, as in a late retry, took a median of 8 s instead of 0.3 s.
- **Cause.** All record scans of a range waited in one FIFO queue. Any publisher's later key outside the index required a scan, although it cannot affect another publisher's rows.
- **Fix.** Only the records of the same publisher or of an administrator require a scan, and publishers are served round-robin. That median is now 0.01 s.
- **Cost.** Building the index takes about 45 ms longer at the limit of 262,144 records. A write that needs a scan still waits for one scan of each other publisher that has any queued.
- **Tests.** `tests/unit/replica/test_issue_times.py`.
- **Retested.** Beside 600 connections of 12 publishers that mix old and new keys, all writes with keys 40 s old succeeded, in a median of 0.55 s.
