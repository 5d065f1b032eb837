# 8.28: old idempotency keys saturated a leader

- **Found by** a model that tried to break the fix of 2.5.
- **Symptom.** One token with keys 30 s old cut a range from 3,100 to 120 writes a second.
- **Cause.** That fix scanned the last 8,192 records for each such write, in 3 to 8 ms. The bound limited one request, and not their rate.
- **Fix.** The leader indexes the latest issue times by key, on first use, and then keeps the index current.
- **Cost.** About 5 MB on a leader that gets such writes. The index covers the last 16,384 written rows; older records are [scanned](bug-2.5-write-after-deadline.md) one write at a time.
- **Tests.** `tests/unit/replica/test_issue_times.py`.
