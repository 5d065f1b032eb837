# 10.228: updates of one key make the ring rebalance without end (open)

- **Found by** an independent tester's script, on 30 real peers of 0.6.0. It still fails.
- **Symptom.** Under 300 updates a second of one descriptor, a handoff began about every 6 s. In 4 minutes, the ring copied all its rows more than twice.
- **Cause.** With under 16 written keys, `find_edge` cuts by rows, which cannot divide the writes. The range stays hot and is halved again, each time by a relocation. Shifts then refill it.
- **Fix.** None yet. Publish whether the written keys can be divided, and plan no split for writes otherwise.
- **Test.** `test_ring_stops_moving_rows_under_updates_of_one_key`, an expected failure in the ring model. It passes without splits for writes.
