# 6.22: a client could not be passed to worker processes

- **Found by** a model testing the clients.
- **Symptom.** `Pool.map(client.query, vectors)` raised an unrelated `NotImplementedError`.
- **Cause.** Pickling reached the random generator's state.
- **Fix.** A client is pickled as its settings. One with an `ssl_context` says why it cannot be.
- **Cost.** The pickle holds the token.
- **Tests.** `tests/unit/client/test_caller_environment.py`.
