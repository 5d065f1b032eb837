# 8.40: `import` failed against 3 peers of 0.4.0

- **Found by** a model testing the new commands against old peers. A regression of 2.6, never released.
- **Symptom.** `import`, `sync` and `delete --publisher` failed with "unknown query parameter 'durable'".
- **Cause.** `import` asked for a durable listing even in a ring where it skips no write.
- **Fix.** It asks for one only where it skips writes. The other two need it, and now say that the peers must be upgraded.
- **Cost.** None.
- **Tests.** `tests/unit/client/test_command_failures.py`.
- **A second model tried** repeated imports, an export and a restore on 3 and 5 peers of 0.4.0. They succeeded.
