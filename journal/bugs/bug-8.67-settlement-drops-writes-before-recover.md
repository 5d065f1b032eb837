# 8.67: a settlement dropped the writes that a side took before its own `recover`

- **Found by** a model testing partitions on real processes.
- **Symptom.** 3 cut-off learners ran `recover` and took 1 row. The voters took 2,000, lost power, and ran `recover` too. The peers settled by themselves, and kept 0 of the 2,000.
- **Cause.** Only writes after a takeover counted for a side. Between sides without any, the higher log index won, even that of a deposed leader's uncommitted entries.
- **Fix.** Each fence records the lineage of the copy that it restores. A side also counts as written if that copy has a command beyond the (term, index) of the other side's. `formal/recoveries.pml` models the rule.
- **Rejected.** Comparing the last positions: a log that is longer by an election would then need an operator.
- **Cost.** No log says when the sides parted. So a write that one `recover` knowingly gave up, and a rival one restored, now needs `--keep` too, if the first side has new writes.
- **Test.** `test_writes_before_a_recovery_count_for_its_side`.
