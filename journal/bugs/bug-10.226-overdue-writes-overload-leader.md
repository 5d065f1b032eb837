# 10.226: overdue writes keep a leader overloaded (open)

- **Found by** an independent tester's script, on real peers of 0.6.0. It still fails with the flow control of this release.
- **Symptom.** One publisher's keys were 20 s old, and a follower crashed. The leader then used a whole core for as long as the load lasted, and refused 20% of another publisher's writes.
- **Cause.** `_find_records` indexes all overlapping pending writes again for each overdue one. The stall fills the log, the checks become quadratic, and their time keeps the log full.
- **Fix.** None yet. Keep one index of the pending keys, which `track_entries` and `apply_entry` update.
- **Test.** `test_checks_of_overdue_writes_take_linear_work`, an expected failure: 200 checks index 19,900 requests.
