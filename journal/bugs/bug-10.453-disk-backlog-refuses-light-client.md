# 10.453: one client's cache misses get every client refused (open)

- **Found by** `benchmarks/overload_matrix.py disk --kinds query filtered_query`, on real peers.
- **Symptom.** While one client offers 3 times what a slow disk can read, another's 4 queries a second take 2 to 7 s with their retries, and about 4 in 10 fail with 429.
- **Cause.** `check_disk_backlog` reads the wait of the oldest read of any client, and the disk threads have one FIFO queue. A plain query of short vectors names no client.
- **Fix.** None yet. Each client needs its own queue in front of the disk, and a handler must start no read for a client whose queue is not empty.
- **Test.** `test_light_client_is_answered_beside_another_clients_cache_misses`, an expected failure.
