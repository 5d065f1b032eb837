# 2.6: commands reported success for state on 2 disks

- **Found by** a model that reproduced the journal's known limits on real processes.
- **Symptom.** With 3 voters, `sync` skipped a row that a write of unknown outcome had put on 2 disks. The row was lost with them.
- **Cause.** `sync` and `delete --publisher` used an ordinary listing, and an entry is readable once a majority has it.
- **Fix.** They, and `import`, list with `durable=true`, which fails unless the state is on 3 disks. With a peer of 0.4.0, which lacks the parameter, they require 5 voters in every range.
- **Failed attempt.** Making every read wait for 3 disks made lookups fail in the simulator while one of 3 voters was down, which the fault table forbids.
- **Wrong guess.** Hiding the entry seemed impossible. But only a leader acknowledges, so it knows that it has not.
- **Second fix.** A leader commits its own writes only once they are on 3 disks. Meanwhile reads ask it for the commit index, and answer from the earlier state.
  In the simulator, the row stayed hidden for the 11 minutes that the third voter was down.
- **What the first version broke.** Each affected lookup waited 0.25 s for a commit; now only the first does. `recover` took the group for dead, because its survey
  waited for all pending entries; it now ignores pending writes. A durable listing in a group of 3 waits for them, so that `sync` still fails there.
- **Third fix.** Any later command still committed the write. Barriers, evictions and floor corrections now wait with it: their callers need 3 disks anyway, and
  the survey ignores them. Handoff steps and takeovers do not wait, because the survey needs their outcome. Membership changes and transfers are how a group repairs itself.
- **Failed attempts at elections.** One prototype refused only the reads that an applied write above the member's acknowledged index could change. Another committed nothing on 2 disks.
  Both passed the expected-failure test. Both also refused the lookup of the last acknowledged write, still 15 s after a leader's crash with no other fault: in a steady stream,
  followers learn of an acknowledgement only from the next append. The fault table promises that read, and a test now holds it.
- **Remainder.** An election, a leadership transfer, a configuration change, a handoff step or a takeover commits the earlier entries on 2 disks. A new leader cannot tell whether the silent voter
  stored the entry and it was acknowledged, so it must return it or refuse the read. Refusing would also hit the last acknowledged writes after any leader's crash.
  Telling them apart needs a leader that syncs before it sends, a second sync that records the acknowledgement, and a way to commit a term's first entry past an
  undecided write. That changes every write and the log's format, for a write that nobody was promised, and was not built.
- **Two runs.** Voters L, F and T; L leads. In the first, all three sync a write, L acknowledges it, and crashes before its next append. In the second, F and T sync it, and L crashes before its own sync.
  F and T have the same disks and messages in both. The first must return the write, so the second returns it from 2 disks. They differ only if L syncs before it sends, which puts two syncs in sequence into each write of a healthy group.
- **Cost.** These commands fail while a group of 3 lacks a voter, even if they have nothing to write there.
  A read that a hidden write could change takes a round trip to the leader, and the write appears only when the voter returns.
- **Tests.** `tests/simulation/test_reads_from_two_disks.py`, `tests/unit/client/test_command_failures.py`. `formal/copies.pml` models the rule, and finds the remainder with `WITHOUT_EXEMPTION`.
- **Closed** in 0.6: see [reads-from-three-disks.md](../reads-from-three-disks.md).
