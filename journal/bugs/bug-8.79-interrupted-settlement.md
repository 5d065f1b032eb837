# 8.79: a signal during a command's cancellation hid the unknown write

- **Found by** a model that tested the fix of 8.6 on real processes.
- **Symptom.** While a failed `delete` was cancelling its write, Ctrl-C printed only `Aborted!`, and SIGTERM nothing.
- **Cause.** That step caught only the client's errors, and ran with the default signal handlers.
- **Fix.** A signal there counts as a failed cancellation, so the warning and the command's own error are printed.
- **Cost.** None.
- **Tests.** `tests/unit/client/test_command_failures.py`.
