# 6.16: `delete` printed no result if one id failed

- **Found by** a model testing the clients.
- **Symptom.** One descriptor was deleted, and the output named none.
- **Cause.** `BulkWriteError` was not handled.
- **Fix.** The command prints each id's result, from the error's new attribute `deleted`.
- **Cost.** None.
- **Tests.** `tests/unit/client/test_command_failures.py`.
