# 8.23: a replica answered a read after it had failed to apply an entry

- **Found by** a model testing the core under memory limits.
- **Symptom.** A follower at `RLIMIT_DATA` returned a descriptor whose deletion was acknowledged, and then exited.
- **Cause.** The query made it apply the deferred entry, which raised `MemoryError`. The log stopped, but the replica closed only later. The query's second attempt saw neither the deletion nor a pending command.
- **Fix.** A replica counts as closed from the failure of its log, and every attempt of every read checks that. Keeping the command pending would not be enough, because the state may be half changed.
  Reads also flush the table's buffer, and a failure there stops nothing. So each step of a flush now allocates before it changes the table.
- **Cost.** One function call for each attempt.
- **Tests.** `tests/simulation/test_failed_apply.py`, `tests/unit/index/test_failed_flush.py`.
