# 2.9: `delete_source` forgot a lost attempt

- **Found by** a model testing the clients.
- **Symptom.** After a lost response and a partial retry, the first attempt deleted a later registration.
- **Cause.** Only the ids in the retry's response were recorded.
- **Fix.** The whole request stays unknown after a lost attempt, or after a partial response through a proxy.
- **Cost.** One more cancellation in those cases.
- **Tests.** `tests/unit/client/test_write_outcomes.py`.
