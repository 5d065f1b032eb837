# 2.3: a repeated deletion by source deleted a later registration

- **Found by** a model that checked recorded histories.
- **Symptom.** After a 207, a repeat with the same key deleted a descriptor that had been registered again: 27 of 27.
- **Cause.** The guard record held a digest of the listed ids, and a descriptor that is registered again keeps its id. A 404 recorded no guard.
- **Fix.** The guard holds a random id of the attempt, so only the first recorded attempt deletes, and only what it listed (2.1). A 404 records the guard too. After a 503 that recorded nothing, see 2.4.
- **Cost.** A repeat can no longer finish the first attempt's work: it gets 207, and the client continues with a new key.
- **Tests.** `tests/simulation/test_overlapping_updates.py`.
