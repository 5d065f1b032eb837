# A recovered group refuses its survivors of the previous release

**Found by** a model testing `recover` on real processes of both releases.

**Symptom.** In a half-upgraded group, `recover` chose the copy of an upgraded peer. The survivors of 0.4.0 quarantined their copies and exited, and writes were refused for lack of 3 members.

**Cause.** A group's protocol version is the lowest of its members, and never falls. A recovered group starts with one member, so it took the founder's version.
Preferring the oldest release among equal copies did not help if the best copy was upgraded, or if a peer of 0.4.0 ran the command.

**Fix.** The founder is listed with the version of the group that it replaces, and a group with fewer than 3 members raises no listed version.
A group that is founded on imported or quarantined data still starts with its founder's version, because that data may come from an upgraded group.

**Cost.** A group with fewer than 3 members, which takes no writes, finishes its upgrade only when a third joins. If 3 upgraded peers join first, the range serves, and the other survivors must upgrade to rejoin.

**Test.** `test_older_survivors_rejoin_a_group_that_an_upgraded_peer_has_recovered`.
