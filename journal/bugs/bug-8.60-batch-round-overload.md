# 8.60: one overloaded range failed the other queries of a batch

- **Found by** a model reading the coordinator.
- **Symptom.** In virtual time, queries that needed only healthy ranges got `overloaded`, naming another query's range.
- **Cause.** A round of a batch is one `Fanout`, which ended at the first range that refused.
- **Fix.** In a batch, a refusal ends only that range's part of the round. A single query is still refused before any of its calls.
- **Cost.** The other calls of the round are sent even if all their queries also need the refusing range.
- **Test.** `tests/unit/coordinator/test_batch_errors.py`, for a refusal and for a reported overload.
