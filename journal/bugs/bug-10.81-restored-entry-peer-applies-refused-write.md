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
- **Remains.** A gateway has no voters, so such a key still passes there. Another peer's monotonic clock would be a witness, but needs periodic calls.
  A request that was still unread in the snapshot of a peer without other writes, whose wall clock is then corrected, counts as one that a proxy has held: it undoes no later key, but may apply.
- **Cost.** An entry peer whose clock is over 1 s behind a range's voters answers `outcome_unknown` once for that range, if the key is over 12 s old by their clocks. So does a member whose own clock and voters are all that far behind. A leader's queue holds a write for at most 12 s, whatever its `timeout_ms`.
- **Test.** `test_entry_peer_that_resumes_from_a_snapshot_starts_no_earlier_write`. The two tests after it have a key from such a clock, and the gateway's is expected to fail.
