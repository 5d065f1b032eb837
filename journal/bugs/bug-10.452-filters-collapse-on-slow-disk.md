# 10.452: filtered queries did not recover from an overload of the disk

- **Found by** `benchmarks/overload_matrix.py disk --kinds filtered_query`, on real peers.
- **Symptom.** At 3 times the capacity of a disk with 1,000 reads a second, 6% of that capacity was answered. 18 s after the burst, a load of 40% still failed.
- **Cause.** A handler's attempt starts the reads that miss the page cache. The query then waited for the one thread of all filters, which waited for that disk. The check of the disk's backlog saw neither, so refused, hedged and expired queries used up the disk.
- **Fix.** Such a query first runs in a disk thread, for up to about 100 misses. With the capacity fixed at its cold value of 40 a second, 53% of it is answered, and the ring recovers in 10 s. Plain queries now share that backlog, and are refused with it. Awaiting only the missing payloads there did not help, because most first misses are blocks of the field index. The benchmark sometimes measures a warm capacity of 200, whose 40% the cold disk cannot serve, and then still fails.
- **Test.** `test_cheap_filter_that_misses_the_cache_waits_for_no_turn`.
