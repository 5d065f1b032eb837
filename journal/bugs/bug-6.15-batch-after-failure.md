# 6.15: a batch started after another had failed

- **Found by** a model testing the clients.
- **Symptom.** With a slow generator, a whole batch was written after the failure.
- **Cause.** The failure was checked before the rows were read.
- **Fix.** It is checked before the batch is sent.
- **Cost.** None.
- **Tests.** `tests/unit/client/test_write_outcomes.py`.
