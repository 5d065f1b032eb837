# A second settlement discarded writes that the first had restored

**Found by** a model adding tests, which compared the ranking of copies with the sets of their writes in random chains of recoveries.

**Symptom.** Three survivors each ran `recover` alone, and only one had the last 20 acknowledged rows. It settled with a stale one, and they served all 30 rows.
They then met the third, which had taken a write. The peers chose the third's copy without an operator, and served 10 of the 30. On real peers, 1 of 2 runs showed it:
the stale survivor must draw the lower generation. Without the first settlement, they waited for `--keep`.

**Cause.** A side's earlier writes were read from its lowest unshared fence. After a settlement, that can be the fence whose copy was discarded.
Two sides can also share a fence although only one has its data, and generations do not order their sources then.

**Fix.** The sources are also compared without the fences that a settlement discarded. That comparison alone loses writes in the model, so both must pass.

**Cost.** After three or more rival runs, the peers may ask for `--keep` although one side has all writes. No format or message changed.

**Tests.** `test_writes_that_a_settlement_restored_count_against_a_third_side` and `test_chain_of_settlements_discards_no_write_without_an_operator`.
With the fix, 5 of 5 runs on real peers waited for `--keep` and kept all rows. The logs of 3 were read, and had the order of generations that failed.
