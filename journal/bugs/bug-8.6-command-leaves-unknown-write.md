# 8.6: a failed command left its write pending

- **Found by** a model testing the clients.
- **Symptom.** A late copy from a failed `register` or `delete` undid the next command: 4 of 4.
- **Cause.** Only `import` and `sync` settled their writes, and not after a signal.
- **Fix.** Every client command settles them as it exits, or says that it could not.
- **Cost.** Ctrl-C can take 3 s longer.
- **Tests.** `tests/unit/client/test_command_failures.py`.
