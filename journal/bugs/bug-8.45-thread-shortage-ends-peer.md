# A brief thread limit ended a peer

**Found by** a model testing the exit after a failed task.

**Symptom.** A peer that could not start a thread exited when `replace-root` reached it.

**Cause.** Executors start threads on demand. The `RuntimeError` failed the task that saves renewals, and a failed critical task ends the peer. Snapshots and handoffs used the workers in the same way.

**Fix.** The workers start with the peer. A renewal whose thread cannot start is refused, and saved later.

**Cost and limits.** An idle peer has up to 3 more threads.

**Test.** `tests/unit/server/test_thread_shortage.py`.
