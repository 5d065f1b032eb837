# 5.5: a peer that rejoined its group kept each old copy in memory

- **Found by** a model reviewing the code.
- **Symptom.** Resident memory rose by one copy of the range at each removal and rejoin.
- **Cause.** A closed replica is a reference cycle. A full collection ran only if the group id differed between two samples, 10 s apart.
- **Fix.** The trigger is the count of closed replicas, which also covers a lost fork and a move there and back.
- **Cost.** Three full collections after each such rejoin.
- **Tests.** `tests/simulation/test_closed_replicas.py` for the count, and `tests/unit/server/test_memory.py` for the collection.
