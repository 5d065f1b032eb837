# 10.84: the clients' refused writes filled the peers' downlinks

- **Found by** `benchmarks/write_overload.py`, after the fix of 10.82. With both directions limited, 3 times the capacity left 65% of the rows unknown, and committed 36 to 41% of the capacity.
- **Cause.** A peer refuses a body only after it has arrived. Each call retried by itself, at once at 3 URLs, and a 207 had no `Retry-After`. Hundreds of uploads then shared a downlink with one Raft connection.
- **Fix.** A 207 with an overloaded row has `Retry-After`, and a write waits for it. All calls of a client share a window of bytes for each URL, once that has shown congestion.
- **Remains.** Other clients, and those of 0.6.0, can still fill a downlink.
- **Tests.** `test_excess_of_an_overload_waits_in_the_client`, `test_batch_with_overloaded_items_has_retry_after`.
