# 8.132: a peer that lacked space deleted a copy with entries that its group had lost

- **Found by** a model reviewing the code.
- **Symptom.** After a resume from a memory snapshot (1.16), a group can elect a leader without a committed entry. A member that has the entry quarantines its copy. If it later lacked space, it deleted that copy as redundant.
- **Cause.** The cleaner compared logs of one group by their last positions. A later term proves nothing once the group has lost committed entries.
- **Fix.** The member records such a copy as diverged before it quarantines it, and [the rule](../deleting-quarantined-copies.md) never deletes one. The member that fell behind records nothing, so it can still free its space and rejoin.
- **Cost.** One more read of the replica, for its stored identity. On a small disk, the peer joins no group until its operator moves the copy.
- **Tests.** `test_a_copy_is_kept_if_its_group_has_lost_its_committed_entries`, which injects the error, and `test_copy_with_committed_entries_that_a_later_term_lacks_is_kept`.
- **On real processes,** 3 of 5 voters were set back with their watermarks. The 3 members with the 5 lost writes recorded their copies as diverged, and kept them with 3 MiB free.
  Two new leaders quarantined their own logs as well, so the range needed `recover`. That chose the log with the later term, which lacked those writes: see [8.183](bug-8.183-recover-ignores-diverged-copy.md).
