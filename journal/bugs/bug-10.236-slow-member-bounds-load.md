# 10.236: one slow member bounds a bulk load

- **Found by** reading the code after [a load of 4,032 peers](../write-congestion.md).
- **Symptom.** In the simulator, batches take 7 times as long while one follower's downlink has 1.5 MB/s instead of 50.
- **Cause.** An append was late only after 1 s for each MiB. So that member kept its lease, and every commit waited for it.
- **Fix.** A member gets the time that the bytes take at a quarter of the median rate of its region's followers, and at most the old time. The leader already timed large appends for its send windows.
- **Rejected, by reasoning.** A multiple of the majority's latency: under a saturating load, the queue forms at the slowest member, however little slower it is, so one would always lose its lease. The median of the whole group: TCP is slower over a distance, so a far region would lose its leases in every load.
- **Limit.** A member at a quarter of its region's rate or more still bounds the load. So does one that is alone in its region, from 1 MiB/s.
- **Test.** `test_bulk_load_does_not_wait_for_one_slow_member`.
