# 8.72: a returning recovered peer reverted a range during an upgrade (partly open)

- **Found by** a model testing recoveries on real processes of both releases.
- **Symptom.** A peer of 0.4.0 ran `recover` alone. The other 4 ran it on their one upgraded peer, and took 2,000 rows. When the first returned, listings had none of them,
  and `recover` on the upgraded peer found "nothing to recover".
- **Cause.** Release 0.4.0 follows the higher of two rival generations, which are random. The survey believed a leader of 0.4.0, although the surveying peer's fences covered its group.
- **Fix.** The survey checks each leader against its own fences. A run that reaches most peers, and one of 0.4.0 among them, adds 20,000,000 to its generation, so that those peers stay on its side.
- **Rejected.** Adding that in every upgraded run: a lone upgraded peer would then always beat a healthy side of 0.4.0.
- **Open.** If the side with the writes reached at most half of the peers, its 0.4.0 members still follow the random generation, and serve the rival's data. An upgraded peer cannot change their rule. `recover --keep` now restores the writes.
- **Two runs.** An upgraded peer and one of 0.4.0 run `recover` without the other three. In one run, their side then takes the writes, and a rival of 0.4.0 returns without any. In the other, the rival's side takes them.
  The peers of 0.4.0 need the opposite orders of generations, but both generations are fixed before the runs differ. No upgraded peer has to be running when the sides meet.
- **Failed attempt.** A prototype refused a run that reached at most half of the peers, with one of 0.4.0 among them, until that peer was upgraded. That is the ordinary recovery of one range during an upgrade, and both tests of it failed.
  It would not close the bug either: the rival of 0.4.0 keeps serving its own data, and the same `recover` on a peer of 0.4.0 refuses nothing.
- **Cost.** The upgraded peers stay closed until `recover`, because a fence of 0.4.0 does not prove that its side took no writes.
- **Tests.** `test_a_rival_of_the_previous_release_discards_no_writes`. Its case of a minority without an operator is expected to fail.
