# 2.1: overlapping updates left a source no descriptor

- **Found by** a model that reproduced the journal's known limits on real processes.
- **Symptom.** Two updates of one source both got 200, and 36 of 50 sources ended empty.
- **Cause.** Each listed the other's descriptor, read that its own existed, and then deleted without a condition.
- **Fix.** After its listing, an update marks its kept key in that range's log. It then deletes a key only if no entry after the listing has registered or marked it.
  The last mark's key therefore remains. The leader checks this against its last 4,096 changes before it appends, so the log and the snapshots are unchanged.
  If it cannot tell, as after a handoff of the key, it refuses the key. On 10 real peers, 100 of 100 rounds of 4 overlapping updates left exactly one descriptor.
- **Not built.** A version in each row changes the stored format. Ordering updates by their keys trusts clocks. A lock for each source needs an expiry.
- **Cost.** Both updates can get 207, and must repeat. So can a deletion that a handoff overtakes. Two new methods (100, 101) and a field in `ScanReply`; up to about 2 MB for each replica. An absent `except` now gives 404 even if the source is empty.
- **Open.** While a peer of 0.4.0 lists, relays or leads, the bug remains, except as in the second fix below: that release has no marks or conditions. Two expected failures show it.
  On 3 real peers of 0.4.0 and 2 upgraded ones, overlapping updates emptied 49 of 50 sources through the upgraded peers, and 50 of 50 through the others.
- **Failed attempt.** An upgraded peer refused a deletion with `except` while any member ran 0.4.0. On the same ring it emptied no source, but 50 of 50 updates that overlapped nothing got 503, and left both versions.
  That lasts until the last operator upgrades, and breaks programs that work with 0.4.0. Through peers of 0.4.0, 50 of 50 sources still ended empty. It was not kept.
- **No fix exists if the coordinators and the leaders all run 0.4.0.** An upgraded follower then sees only two deletions that a majority can commit without it.
  An upgraded leader gets the same unconditional deletion from a coordinator of 0.4.0 as for a withdrawal.
- **Second fix.** A coordinator of 0.4.0 first records a guard at the curve position of its kept key, with the deletion's request id. An upgraded leader that has this record cancels the deletion
  if the source would have no descriptor left at that position. With 2 coordinators of 0.4.0 and one range on real peers, overlapping updates emptied 64 of 100 sources under a leader of 0.4.0, and none of 100 under an upgraded one.
  Neither did one coordinator of each release, or 4 overlapping updates. All 800 consecutive updates got 200. The loser of an overlap gets 207 or 404.
  The rule first hid a missing condition from the simulator's workload, whose deletions by source had no scope, like those of 0.4.0. They now have one.
- **No complete fix exists if the two versions are in different ranges.** Let a be in a group of 0.4.0, and b in a group whose leader is upgraded only just before the last message.
  In one run, A keeps a and B keeps b, both check their keys, B deletes a, and A's deletion of b arrives. In the other, only B runs, and a client then deletes b by id, with A's request id.
  The leader has the same log and the same message in both, and can read the same rows. It must refuse in the first and delete in the second.
  Only A's guard differs. A peer of 0.4.0 reveals it only to a write at a's curve position, and a is no longer listed anywhere.
- **Not built.** If every leader is upgraded, one could search all ranges for the guard. Every deletion from a peer of 0.4.0, even by id, would then need every range.
- **Not built.** An upgraded peer could register its kept descriptor again if it is absent afterwards. That would also undo a deliberate withdrawal. No proof excludes another fix for an upgraded coordinator with a leader of 0.4.0.
- **Tests.** `tests/simulation/test_overlapping_updates.py`.
- **Attempt to break the second fix.** On real peers of both releases, it refused none of 600 consecutive updates, of sources with several vectors or with nearly equal ones, and none of 150 withdrawals.
