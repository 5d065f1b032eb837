# 8.160: a large `gather` of `AsyncClient` calls failed on a healthy ring

- **Found by** a model testing the clients.
- **Symptom.** Of 10,000 concurrent queries, 6 to 21 were answered. The others raised "cannot connect". Release 0.4.0 answered none.
- **Cause.** The wait for a pooled connection counted as part of an attempt, and ended after 1.5 s. All waiting calls timed out and retried together, which took the event loop from the requests in flight.
- **Fix.** A call waits for one of the peer's 256 connections before its attempt starts, in order, until shortly before its deadline. The request is then built again, with the time that is left, and for another URL if this one has failed meanwhile.
  All 10,000 were answered, in 4.8 and 5.5 s. Of 30,000, 9,816 were answered within the default timeout, and all with `timeout=60`.
- **Rejected.** A limit on whole calls, before their deadline starts, would let a silent peer delay a call far beyond its `timeout`.
- **Cost.** Calls that wait for a silent peer move to the next URL once its first attempts time out: after 3 s instead of 1.5 s for a read.
- **The blocking client** has no queue, and so not this bug. On a busy machine, 256 threads answered 10,000 of 10,000 queries, and 2,000 threads 6,956; the others timed out.
- **Test.** `tests/unit/client/test_connection_queue.py`.
- **Retest.** On 5 real peers, 5,000 concurrent writes all succeeded with the first peer paused or killed. Cancellations and short timeouts gave no wrong outcome and leaked no connection; `close` showed [8.187](bug-8.187-calls-outlive-close.md). A write that is cancelled while it waits still counts as unknown: `settle_writes` took 24 s for 5,000.
