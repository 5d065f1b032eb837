# 10.236: one slow member bounds a bulk load (open)

- **Found by** reading the code after [a load of 4,032 peers](../write-congestion.md).
- **Symptom.** In the simulator, batches take 7 times as long while one follower's downlink has 1.5 MB/s instead of 50.
- **Cause.** An append is late only after 1 s for each MiB. So that member keeps its lease, and every commit waits for it.
- **Fix.** None yet.
- **Test.** `test_bulk_load_does_not_wait_for_one_slow_member`, an expected failure in virtual time. It passes with a still slower member, of 0.5 MB/s.
