# 8.11: a slow generator timed out `AsyncClient`'s batches

- **Found by** a model testing the clients.
- **Symptom.** `register_many` failed on a healthy ring.
- **Cause.** Reading a batch blocked the event loop while others were in flight.
- **Fix.** Once a batch takes 0.25 s to read, none is in flight during a read. A thread was rejected, since database cursors belong to theirs. A first stall that alone exceeded the timeout still failed the call, so the deadlines of the batches in flight now exclude it.
- **Cost.** Reading and sending then alternate.
- **Tests.** `tests/unit/client/test_caller_environment.py`.
