# 8.131: a newer quarantined copy hides a retained one (open)

- **Found by** a model reviewing the code. Shown only in the simulator.
- **Symptom.** A member retains a copy for a lost group. Before any `recover`, it misses another handoff, whose target is lost too, and retains a second copy. The recovery then restarts the first group's keys empty, although they are on that member's disk.
- **Cause.** A survey reply has one quarantined copy, and `CopyReader.load_quarantined_copy` chooses the newest.
- **Not fixed.** No fix was attempted. Offering the oldest copy would instead revert the second group's keys without notice. The reply, the ranking and the export need a list of copies.
- **Test.** `test_a_newer_retained_copy_does_not_hide_an_older_one`, expected to fail.
