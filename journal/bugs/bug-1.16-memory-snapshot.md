# 1.16: a voter resumed from a memory snapshot kept its id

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
- **Fixed last.** Two more paths discarded the slow voter's log without a word. A model testing `recover` reproduced both in the simulator.
  - If it had met no new leader, `recover` chose the longer log, which [8.183](bug-8.183-recover-ignores-diverged-copy.md) could not tell from an ordinary leader's.
    Each inspected log now names its last 64 committed requests. The best log must have their deduplication records, or have evicted them. Otherwise `recover` needs `--keep`.
    On real processes it refused, and `--keep` then restored 3 of 3 earlier writes.
  - If it had restarted, its commit index was too low for the comparison, and it truncated the entries. Its stored acknowledged index now counts too.
- **Rejected.** Comparing terms at the committed index: a log forgets them as it is trimmed, and a resumed leader continues its own term.
- **Open in `recover`.** These two runs leave the same two copies, once the longer log has a snapshot and has evicted its records of that time:
  1. A voter stops after write W. The others elect a leader, delete W's row, and take many more writes.
  2. The voter stops after W. The others resume from snapshots before W, elect a leader, and take as many writes.

  `recover` must choose the longer log in the first, so it does in the second. Likewise, a voter that stored W, but not its acknowledgement, looks like one whose W never committed.
  From reading the code, and not attempted: logs that end at the same term and index are taken for equal, and a copy is compared only within its group.
- **A second model tried** 6 recoveries of a current and a lagging copy on real processes, after handoffs, cancellations and skewed keys, 2 of them beside peers of 0.4.0. None needed `--keep` or lost a row. Power cuts under load quarantined no copy as diverged.
- **Cost.** One integer in each append. If the survivors' logs differ, each survey replays the best one twice.
- **Tests.** `tests/unit/raft/core/test_memory_snapshots.py`, whose last test is expected to fail, and `test_member_behind_its_own_reports_joins_under_a_new_id`.
  For `recover`: `tests/simulation/test_recovery_diverged_copies.py`, whose last test is expected to fail, and `test_recovery_random_logs.py`.
- **Tried later.** [The hypervisor's generation counter](../vm-generation.md) reveals every snapshot, on the platforms that have one.
- **Closed** in 0.6, up to stated limits: see [memory-snapshots.md](../memory-snapshots.md). No test is expected to fail any more.
