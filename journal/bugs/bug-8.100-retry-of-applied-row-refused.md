# 8.100: a retry reported a written row as not written

- **Found by** a model that tried to break the fix of 2.5.
- **Symptom.** A batch with an old key wrote one row, and had another refused. After a bulk load, its retry got `request_expired`, "nothing was written", for both.
  Two recorded loads with faults had 701 such results for acknowledged rows, and none with the fix.
- **Cause.** A row that has a record is exempt from the write's condition, but the result of the record scan was added after that exemption.
- **Fix.** The exemption applies last.
- **Cost.** None.
- **Test.** `test_retry_gets_the_outcome_of_a_row_that_has_left_the_index` in `tests/simulation/test_late_writes.py`.
- **Tried again** by another model, on real peers: partly applied registrations and deletions kept their outcomes, and undid nothing, when retried after an overwrite, 40,000 rows, a leader's crash and a restart of all peers.
