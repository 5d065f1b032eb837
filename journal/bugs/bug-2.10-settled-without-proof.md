# 2.10: `settle_writes` succeeded without cancelling

- **Found by** a model testing the clients.
- **Symptom.** After a stalled upload got 400, a held registration undid an acknowledged deletion.
- **Cause.** Any 400 counted as proof of an invalid row. Records were also dropped after 15 minutes, and the portal example never cancelled.
- **Fix.** Only a message that names a row is proof. An old record is cancelled by a later write, and kept if that fails. The example cancels.
- **Cost.** Records use memory for as long as their range is down.
- **Tests.** `tests/unit/client/test_write_outcomes.py`, `tests/integration/test_portal_example.py`.
