# A reused Idempotency-Key froze all peers of a range

**Found by** a model testing replication.

**Symptom.** After 1 million deleted ids under one key, 128 deletions of 2 ids each stopped all queries for over 30 s.

**Cause.** All rows of a key form one record, which had no limit. Each write sorted every row between its first and last key, on the event loop of every member.

**Fix.** A record holds at most 32,768 rows, and a further row gets `too_large`. The leader checks it, and the new log command checks it again, because concurrent writes all pass the leader's check. A merge now searches and inserts instead of sorting. Answering with a conflict was rejected: a cancellation takes a conflict as proof that no late copy can apply, but a split shrinks the record. So was `overloaded`, since no retry under that key can succeed.

**Cost and limits.** A program that sends one key with all batches of a load is refused. 0.4.0's log entries replay without the limit.

**Test.** `tests/simulation/test_record_limits.py`: `test_reused_key_is_refused_once_its_record_is_full`.
