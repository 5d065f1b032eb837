# 10.537: a failed timer that all requests share was only logged

- **Found by** a model reading the journal of bug 5.3. No real peer has shown it.
- **Effect.** After an exception such as `MemoryError`, the scheduler of sliced jobs or the HTTP read window never ran again, and calls or certificates expired only after a later one had armed the timer. The peer stayed ready.
- **Cause.** Only tasks could be critical.
- **Fix.** Those four callbacks are marked as critical, so the peer exits with the reason. Raft's timer already reports a failure to its log's owner.
- **Rejected.** Ending the peer for any failed callback. Most serve one request, and a request that triggers a bug would then end each peer on which it is retried. The timers of the fair queue and the write queue stay too: the next request arms them again.
- **Test.** `tests/unit/server/test_critical_callbacks.py`.
