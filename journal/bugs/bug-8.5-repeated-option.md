# 8.5: a repeated option was dropped

- **Found by** a model testing the clients.
- **Symptom.** `delete --source S --except A --except B` deleted A.
- **Cause.** click keeps the last value.
- **Fix.** The commands that select data, and `revoke`, refuse a repeated single-valued option.
- **Cost.** A later option no longer overrides an earlier one there, except `--token`, `--timeout` and `--ca-file`.
- **Tests.** `tests/unit/client/test_command_failures.py`.
