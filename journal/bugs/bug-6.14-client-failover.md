# 6.14: the client did not fail over

- **Found by** a model testing the clients.
- **Symptom.** A cut-off peer, slow DNS or a foreign 404 at the first URL failed calls that another URL could serve.
- **Cause.** A 207 counted as the URL's success, `getaddrinfo` had no deadline, and a foreign 4xx was final.
- **Fix.** Each now marks the URL as failed. A lookup runs in a thread, and the next attempt takes it over, so that slow DNS still works with one URL.
- **Cost.** A thread for each new connection to a name.
- **Tests.** `tests/unit/client/test_write_outcomes.py`, `tests/unit/client/test_caller_environment.py`.
