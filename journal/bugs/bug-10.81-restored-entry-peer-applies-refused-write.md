# 10.81: a restored entry peer applied writes that it had refused

- **Found by** an independent tester's script. An entry peer got a memory snapshot while a deletion waited for a leader, and answered 503. The client registered the descriptor again.
  The peer resumed from the snapshot 25 s later, and deleted it.
- **Cause.** A write's deadline was measured only on the restored clocks. After `DeadlinePassed`, the peer took the 25 s for an offset of its clock, and sent the write with a new deadline.
  With a corrected wall clock the first attempt passed, since its deadline was the new wall time plus the remaining monotonic time. A long `timeout_ms` needed neither.
- **Fix.** `coordinator/write_clock.py` notices a forward jump of the peer's own wall clock, or of a leader's. A request that arrived before the jump must start within 12 s of its key's time, by the leader's clock, or ends as unknown.
  Every attempt must start within 12 s. A leader whose clock is known to be ahead of its voters' uses theirs, so it causes no jump.
- **Tried.** Ending every earlier request at a jump needs no key, but 19 tests of wrong clocks then lost their first write. To the entry peer, a slow clock and a restore look the same.
- **Fix 2.** A key from a clock that is ahead by about the snapshot's age (from 12 s less to 5 s more) still passed. A member now counts the 12 s from the request's arrival if that is earlier, by the later of its own clock and its voters'.
  With its own clock alone, corrected by its known error, 6 tests of wrong clocks lost a write. With its voters' alone, 3 did, just after a correction.
- **Fix 3.** A tester's script showed two gaps in that. The own clock counted even if it was as fast as the key. And only the offset before the last rise was kept, while a restore causes two: the wall clock's step, and the reload of the replica.
  The peer now keeps each rise, and the last known time over a reload. It subtracts a lead that its clock has had for 3 s. A gateway uses the time in the last leader's reply.
  An isolated leader also stopped knowing its own lead, because it took the median of its own clock alone just before it stepped down.
- **Tried.** Timing those 3 s from the step that a write notices: an idle peer notices a step late, or not at all, so 3 tests lost a write and one applied the old deletion. The log sees every heartbeat.
- **Remains.** Such a key still passes at a peer that has had neither a leader nor a reply to a write since its start, or at a member within 3 s of a step forward of its clock.
  At a gateway, such a step counts until the next reply to a write, however late that comes: only that reply tells it its lead, so it takes the step for a correction.
  A tester's script showed that in 2 of 2 runs, with a step of 25 s over 16 s before the snapshot. One more write after the step prevented it. Clock readings from gossip or hellos could end that gap; that is not tried.
  A request that was still unread in the snapshot of a peer without other writes, whose wall clock is then corrected, counts as one that a proxy has held: it undoes no later key, but may apply.
- **Cost.** An entry peer whose clock is over 1 s behind a range's voters answers `outcome_unknown` once for that range, if the key is over 12 s old by their clocks. So does a member whose voters are that far behind, and a gateway whose last write went to such a range. A leader's queue holds a write for at most 12 s, whatever its `timeout_ms`.
- **Test.** `test_entry_peer_that_resumes_from_a_snapshot_starts_no_earlier_write`. The tests after it have a key from such a clock, and that of a gateway's first write is expected to fail.
