# 2.8: `settle_writes` missed a task that was just cancelled

- **Found by** a model testing the clients.
- **Symptom.** After `task.cancel()` and `settle_writes`, the task's write undid the next one.
- **Cause.** A write was recorded only when its procedure ended.
- **Fix.** It is recorded before it is sent. `settle_writes` waits up to 1 s for running writes and then cancels them. A new call first lets pending cancellations be delivered.
- **Not built.** Checking each running write's task would be quadratic in the number of concurrent writes.
- **Cost.** `settle_writes` can make a slow write of another thread fail.
- **Tests.** `tests/unit/client/test_write_outcomes.py`.
