# 1.16: a voter resumed from a memory snapshot kept its id (partly open)

- **Found by** the design of member ids. It was reproduced on the consensus core, not on virtual machines.
- **Symptom.** The resumed voter had forgotten an acknowledged write, and formed a majority with two lagging voters.
- **Cause.** A memory snapshot also rolls back the watermark. The leader took the voter's statuses for reordered ones. A resumed leader exited with an invariant error, and restarted under its id.
- **Fix.** Each append states the highest index that its receiver has reported as synced in this term. A shorter log proves a rollback, whatever the order of messages.
  A leader finds its own by a reply to a round or an entry that it has not sent. The member quarantines its copy, refuses older candidates, and joins under a new id.
  The copy is not reused, because a resumed leader may have written other entries at the same term and index.
- **Rejected.** Comparing reports on the leader: a restarted process rightly reports less until its log has been matched again.
- **Open.** These two runs leave voters 3, 4 and 5 in the same state:
  1. Voter 3 is paused, and 4 and 5 are down. Then 1 and 2 crash, and the others run again.
  2. Voter 3 is snapshotted, and acknowledges a write with 1 and 2. Then 1 and 2 crash, 3 resumes from the snapshot, and 4 and 5 start.

  Both pauses stop the clocks of voter 3. A rule that refuses the first run would refuse every election after 2 crashes, since that pause leaves no trace. So the second elects a leader too.
  Refusing only after a wall clock has jumped does not help: the rollback may be shorter than the clocks' tolerated offset. A hypervisor's generation id would tell, but is outside the process's snapshot only on some platforms, and was not tried.
  The same holds if voter 2 is only slow, and for a read under a lease that is younger than 3.5 s.
- **Fixed later.** That slow voter 2 can tell afterwards, but took its committed entries for the new leader's, and so diverged for good. It now compares their terms, quarantines the copy with the lost write, and joins as new.
- **Cost.** One integer in each append.
- **Tests.** `tests/unit/raft/core/test_memory_snapshots.py`, whose last test is expected to fail, and `test_member_behind_its_own_reports_joins_under_a_new_id`.
