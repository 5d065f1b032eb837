# 8.53: an upgraded second group ignores the current voters of 0.4.0

- **Found by** a model testing forks on real processes of both releases.
- **Symptom.** 3 founders restarted on a backup, with the new release, and [formed a second group](bug-1.3-old-disks-form-second-group.md) while the 4 current voters of 0.4.0 were paused.
  After contact, all 7 peers stayed ready under 2 leaders, and the founders never rejoined (5 of 5 runs). With 0.4.0 on all peers, the founders gave way.
  Requests were routed to the current voters, and no stale answer was seen after the contact. Upgrading those voters then stopped both sides.
- **Cause.** The second group has only upgraded members, so it raises its version to 5. `accept_sender` in `raft/driver/messenger.py` then drops every message from 0.4.0,
  before `ForkGuard` compares its lineage.
- **Fix.** A member still refuses the message, but compares its lineage, and asks for it if the stamp has none. It shows its own lineage unasked only if that is the newer one,
  because 0.4.0 orders forks by the wall clock. It answers no announcement, since the two releases can each take their own side for the newer one.
- **Cost.** None in a group without forks. A lineage of 0.4.0 has no electors, so the upgraded side may only close, and [wait for `recover --keep`](bug-8.57-rival-of-live-older-group.md).
- **Test.** `test_second_group_stops_at_contact_with_voters_of_the_previous_release[True]`.
