# 8.197: calls that had sent nothing yet outlived `close`

- **Found by** a model testing the fix of [8.187](bug-8.187-calls-outlive-close.md) on real peers.
- **Symptom.** 600 registrations had started when `AsyncClient.close` ran. 599 were written afterwards, and the client stayed bound to that event loop. So did whole `register_many` calls.
- **Cause.** A call first yields to the event loop if a write is running, and each batch is a new task. Both read the close count only after that.
- **Fix.** They read it when the call starts, and send nothing once it has changed. The error is `UnavailableError`, for a bulk write in `refused`.
- **Test.** `test_close_ends_calls_that_have_sent_no_request_yet`.
- **A second model** closed a client 1 to 12 loop iterations after 51 calls had started. No refused row was stored, and the client was reusable each time.
