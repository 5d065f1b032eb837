# 8.69: a resent deletion by source reported that nothing was deleted

- **Found by** a model that tested the clients behind nginx.
- **Symptom.** The first copy deleted the old descriptor, another client deleted `keep`, and nginx's second copy got 404. `delete_source` raised `NotFoundError`.
- **Cause.** The client trusted every 404, and the peer did not say that it had recorded an earlier attempt.
- **Fix.** The 404 says so, and through a proxy the client then raises `OutcomeUnknownError`. It is part of the second fix of 2.12.
- **Cost.** None.
- **Tests.** `tests/unit/client/test_resent_requests.py`, `tests/simulation/test_overlapping_updates.py`.
