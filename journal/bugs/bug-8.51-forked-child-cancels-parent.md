# 8.51: `settle_writes` in a forked child cancels a running write of its parent

- **Found by** a model testing the fix of 2.8 on real processes. A regression: with 0.4.0, the write succeeds.
- **Symptom.** A process forks while a proxy delays the `register` of one of its threads. The child writes nothing, and calls `settle_writes`.
  The parent's call then raises `InvalidRequestError`, which correctly says that nothing was written.
- **Cause.** The child inherits `Session.running_writes`, but not the threads that would remove its entries. After 1 s it cancels them.
- **Fix.** The session keeps running writes by process id. A child still inherits the writes that had already failed, which must not undo its own.
- **Cost.** None.
- **Test.** `test_forked_child_does_not_cancel_running_write_of_parent` in `tests/unit/client/test_settlement_isolation.py`.
