# 10.403: near saturation, a ring with standby members refuses more queries (open)

- **Found by** the [alternating runs against 0.6.0](../harvest-load.md#against-060). It is a regression.
- **Symptom.** 1,000 peers at peak load on a slow host missed 17, 44 and 8% of the queries, against 10, 0.002 and 0.03%. On a hot topic, the busiest peer has 10.4 times the mean CPU instead of 4.7.
- **Cause.** Not isolated. A reader wakes 170 times a second instead of 70, and waits for a core each time, so it lags and sheds sooner. Single writes are also held for 150 ms instead of up to 1 s, and standby members write a load's files minutes later.
- **Not tried on such a host.** A lower `READER_SEARCH_RATE`, more readers for a range whose readers lag, a longer `SHORTAGE_BATCHING_PERIOD`, and `SCHED_BATCH`. On a quiet host, no standby members and a hold of 500 ms took up to 2 cores more, and missed 0.02%.
- **Test.** None: the simulator has no scheduler of the operating system. `DESCRIPTORS=8000000 PROFILE=embedding SAMPLE_SIZE=100000 benchmarks/one_machine.sh 3000` shows it where the peers need 23 cores or more.
