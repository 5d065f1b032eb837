# 10.228: updates of one key make the ring rebalance without end

- **Found by** an independent tester's script, on 30 real peers of 0.6.0.
- **Symptom.** Under 300 updates a second of one descriptor, a handoff began about every 6 s. In 4 minutes, the ring copied all its rows more than twice.
- **Cause.** With under 16 written keys, `find_edge` cuts by rows, which cannot divide the writes. The range stays hot and is halved again, each time by a relocation. Shifts then refill it.
- **Fix.** `WriteMeter` counts each key once in 0.25 s, and the balancer uses that rate. A hot range then has at least 25 written keys, and no handoff changes the sum.
  Both rates restart their average when the range changes, so the halves are measured within 3 s instead of assumed for 10.
- **Rejected, by reasoning.** A flag for "no key dominates". Two hot keys would be split apart, count as nothing, and be merged again.
- **Cost.** 50 keys with 20 writes a second each count as 200, not 1,000.
- **Measured.** The script moved no row in 210 s.
- **Tests.** `test_ring_stops_moving_rows_under_updates_of_one_key`; `tests/unit/balancing/test_write_meter.py`.
