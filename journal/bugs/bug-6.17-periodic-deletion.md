# 6.17: after a periodic deletion, each handoff moved one row

- **Found by** a model testing rebalancing.
- **Symptom.** After every tenth row was deleted, a split left 10,752 and 48 rows.
- **Cause.** The sample stepped over deleted rows too, hit only those, and was empty. The cut's share then became 0.
- **Fix.** Both samplers step over live rows only.
- **Cost.** A sample reads one state byte of each row.
- **Test.** `tests/unit/index/test_sampling.py`.
