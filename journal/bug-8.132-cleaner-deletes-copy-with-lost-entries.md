# 8.132: a peer that lacks space deletes a copy with entries that its group lost (open)

- **Found by** a model reviewing the code. Shown only in a unit test.
- **Symptom.** After a resume from a memory snapshot (1.16), a group can elect a leader without a committed entry. A member that has the entry quarantines its copy. If it later lacks space, it deletes that copy as redundant.
- **Cause.** `QuarantineCleaner` compares logs of one group by their last positions. A later term proves nothing once the group has lost committed entries.
- **Not fixed.** No fix was attempted. The peer would have to store why it quarantined each copy.
- **Test.** `test_copy_with_committed_entries_that_a_later_term_lacks_is_kept`, expected to fail.
