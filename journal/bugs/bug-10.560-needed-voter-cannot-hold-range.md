# 10.560: a range needs a lagging voter that cannot hold it (open)

- **Found by** the audit of 0.6, as an exception to "a range is available while a majority of its voters runs".
- **Symptom.** 2 of 5 voters are down, and a third lags. The range has outgrown that voter's disk or memory, or both copies do not fit and the old one is still needed. The range takes no write, and `recover` refuses because a majority runs.
- **Cause.** A write needs 3 copies, and only 2 running voters can store one. [Discarding the old copy](../discarded-copies.md) helps only if the new one fits alone.
- **Not tried.** No fix. The operator adds space, or stops that voter and runs `recover`.
- **Tests.** `test_range_takes_writes_while_a_majority_of_its_voters_runs` is expected to fail for an outgrown disk. `test_copy_with_the_keys_of_a_lost_group_is_not_discarded` checks that a needed copy stays.
