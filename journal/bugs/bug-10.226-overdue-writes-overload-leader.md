# 10.226: overdue writes keep a leader overloaded

- **Found by** an independent tester's script, on real peers of 0.6.0.
- **Symptom.** One publisher's keys were 20 s old, and a follower crashed. The leader then used a whole core for as long as the load lasted, and refused 20% of another publisher's writes.
- **Cause.** `_find_records` indexes all overlapping pending writes again for each overdue one. The stall fills the log, the checks become quadratic, and their time keeps the log full.
- **Fix.** `PendingKeyIndex` indexes each pending entry once, at the first check after its append. A check then builds records only for the entries that share a key with it.
- **Test.** `test_checks_of_overdue_writes_take_linear_work`: before, 200 checks indexed 19,900 requests. `test_index_of_pending_keys_follows_the_log` covers applied and replaced entries.
