# 8.216: a settlement can leave a group of 2 that refuses writes

- **Found by** a model testing the fix of 8.199, in the simulator only. That fix caused it. It loses no data.
- **Symptom.** A partition separated a handoff's groups between Adopt and Release, with 2 members of each on the other side. Each side ran `recover`, and neither wrote.
  In 3 of 12 seeds, the 10 peers settled into groups of 5, 2 and 3, and the group of 2 did not merge in 200 s. One new peer ended that in all three. Without the fix of 8.199, all 12 seeds ended in two groups of 5.
- **Cause.** Both sides' copies of the moved keys rank at index 0 of the handoff's generation. A quarantined copy of the target has a higher index, so its holder founds a third group for those keys alone.
  A group under 3 voters cannot commit a merge, and no peer was spare.
- **Attempt.** The target's copy was listed with its real index. The test passed, but a write on the source's side alone then needed `--keep`: two cases of `test_settlement_keeps_the_writes_to_the_moved_keys` failed. It was not kept.
- **Not attempted.** The ranking could prefer a side's copy whose restoration includes the quarantined log.
- **Test.** `tests/simulation/test_settlement_group_sizes.py`, which is expected to fail.
- **Closed** with automatic settlement ([disputes](../disputes.md)). With `--keep` for either side, the test passed in 10 of 10 seeds. It is now in `test_rival_handoff_keys.py`.
