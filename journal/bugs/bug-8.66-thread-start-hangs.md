# 8.66: a brief lack of memory stopped the disk thread for good

- **Found by** a model testing memory limits: one peer stayed in `slow_disk`.
- **Symptom.** After half a second under an address-space limit, during which a verification began, no append completed again.
- **Cause.** The disk thread started a thread for each checkpoint and verification. The new thread got a cached stack, but failed with `MemoryError` before it had signalled
  its start, and CPython's `Thread.start` waits for that signal without a timeout.
- **Fix.** The snapshot thread starts with the disk and stays, which also removes the fallback of [5.2](bug-5.2-thread-limit.md). A result that cannot be delivered
  for lack of memory is delivered later. The resolver, which called `Thread.start` on the event loop, no longer waits, and fails a lookup whose thread has not run after 5 s.
- **Cost and limits.** One more idle thread. The thread that saves renewed certificates still starts on first use. A `SIGSEGV` under such a limit was reported too, and not reproduced.
- **Tests.** `tests/unit/server/test_thread_shortage.py`.
