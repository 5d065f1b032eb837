# 10.227: many small batches starve another publisher's large one

- **Found by** an independent tester's script, on real peers of 0.6.0.
- **Symptom.** Beside 1,800 open batches of 10 rows, another publisher's batch of 5,000 rows took 16 to 21 s instead of 0.2 s.
- **Cause.** `WriteHandlers._yield_to_loop` is one FIFO lock for all clients, and each slice of the large batch waits behind every small one. `FairQueue` takes that wait for one on other peers, and starts further requests.
- **Fix.** Each client has a lock in front of that one, so only one of its slices waits there.
- **Test.** `test_batch_takes_turns_with_another_publishers_small_batches`. It counts loop iterations.
