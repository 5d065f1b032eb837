# 8.162: a returning member without room for a snapshot blocked every `recover`

- **Found by** a model testing [the fix of 1.6](bug-1.6-older-survivor-ignored.md) on real processes. Never released.
- **Symptom.** A member had missed a split, whose target was lost. Its tmpfs had 1.5 times the size of its copy. Each `recover` for over a minute failed with "is catching up ... retry in a few seconds", until space was added.
- **Cause.** Only the write barrier ended such a membership, and a snapshot that does not fit is never written. Without a spare peer, the group did not remove the member either.
- **Fix.** The survey that is refused also ends the membership, so its repetition finds the quarantined copy. On real processes, that restored all 14,000 rows.
- **Cost.** The first run fails. A member whose old keys are only in memory by then still refuses until it has space.
- **Test.** `test_a_member_without_room_for_a_snapshot_does_not_block_a_recovery`.
- **Retest.** On real processes with `--max-disk`, and `recover` run on that member itself, the second run restored all 14,000 rows. The survey of a preview ends the membership too.
