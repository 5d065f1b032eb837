# 8.59: a wrong URL prefix made a stored descriptor look absent

- **Found by** a model that reviewed the clients.
- **Symptom.** With a URL such as `http://peer:7400/v1`, `Client.get` and `query(like=...)` raised `NotFoundError` for a stored descriptor.
  So did `delete`, which a program can take for "already deleted". No other URL was tried.
- **Cause.** A peer uses `not_found` for an unknown path too, and a gateway can use the same code. The client looked only at the code.
- **Fix.** The client raises `NotFoundError` only for a peer's two messages about a descriptor. An unknown path raises `InvalidRequestError`,
  and any other 404 counts as a foreign response. Both fail over.
- **Rejected.** A new error code would change the documented HTTP API, and not help with older peers.
- **Cost.** The client depends on the start of three messages, which are the same in 0.4.0.
- **Tests.** `tests/unit/client/test_wrong_urls.py`.
