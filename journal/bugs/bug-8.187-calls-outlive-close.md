# 8.187: calls in progress reopened a closed `AsyncClient`

- **Found by** a model testing the fix of [8.160](bug-8.160-async-gather-collapse.md).
- **Symptom.** 600 registrations were in progress at the end of `async with`. All were written afterwards, and the client stayed bound to that event loop, so the next `asyncio.run` was refused. In 0.4.0, those calls ended with `CancelledError` or `RuntimeError`.
- **Cause.** A call took the closed connection for a failure of the peer, and its retry opened a new session.
- **Fix.** A call does not retry after a `close` during it. A write that had a connection raises `OutcomeUnknownError`, and one that waited raises `UnavailableError`.
- **Limit.** A task that starts its call after `close`, or a listing's next page, opens the client again, like any later call.
- **Test.** `test_close_ends_the_calls_in_progress`.
- **Retest.** Closing 0 to 50 ms into five kinds of call on real peers found [8.197](bug-8.197-close-misses-starting-calls.md).
