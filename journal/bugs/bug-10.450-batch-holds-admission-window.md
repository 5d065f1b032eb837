# 10.450: a batch delayed other clients' filters at the entry peer

- **Found by** `benchmarks/costly_clients.py`, on real peers.
- **Symptom.** Beside one client's batches or facets, another's filtered queries had a p99 of 210 to 480 ms instead of 10.
- **Cause.** A request held the admission window for 1.5 times its estimated cost, up to 0.6 s, although it runs in slices.
- **Fix.** It delays the next request for no longer than that one's cost would.
- **Test.** `test_filtered_query_does_not_wait_for_the_whole_cost_of_a_batch`.
