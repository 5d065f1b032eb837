# 8.17: the portal example ignored `publisher`

- **Found by** a model testing the clients.
- **Symptom.** With an administrator token, an update kept the old version.
- **Cause.** The deletion did not name the publisher.
- **Fix.** It does, and `withdrawDataset` takes one.
- **Cost.** None.
- **Tests.** `tests/integration/test_portal_example.py`.
