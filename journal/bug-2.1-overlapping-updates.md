# 2.1: overlapping updates left a source no descriptor

- **Found by** a model that reproduced the journal's known limits on real processes.
- **Symptom.** Two updates of one source both got 200, and 36 of 50 sources ended empty.
- **Cause.** Each listed the other's descriptor, read that its own existed, and then deleted without a condition.
- **Fix.** After its listing, an update marks its kept key in that range's log. It then deletes a key only if no entry after the listing has registered or marked it.
  The last mark's key therefore remains. The leader checks this against its last 4,096 changes before it appends, so the log and the snapshots are unchanged.
  If it cannot tell, as after a handoff of the key, it refuses the key. On 10 real peers, 100 of 100 rounds of 4 overlapping updates left exactly one descriptor.
- **Not built.** A version in each row changes the stored format. Ordering updates by their keys trusts clocks. A lock for each source needs an expiry.
- **Cost.** Both updates can get 207, and must repeat. So can a deletion that a handoff overtakes. Two new methods (100, 101) and a field in `ScanReply`; up to about 2 MB for each replica. An absent `except` now gives 404 even if the source is empty.
- **Open.** While a peer of 0.4.0 lists, relays or leads, the bug remains: that release has no marks or conditions. Refusing updates meanwhile would stop them for a whole upgrade, and was not tried. An expected failure shows it.
- **Tests.** `tests/simulation/test_overlapping_updates.py`.
