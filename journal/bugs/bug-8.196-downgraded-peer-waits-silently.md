# 8.196: a downgraded peer waited without a message

**Found by** the fault campaign with `--upgrade-from` and seed 1. After `clone_voter`, the last peer of 0.4.0 was not readmitted for 70 s.

**Cause.** The campaign started the clone on the new release, although the original ran 0.4.0. The group admitted the clone, and so reached protocol version 5.
The original then returned with an old directory and an old release. An operator who rolls a peer back to a copy of its directory does the same.

A group rightly refuses that peer. But the leader raised the refusal in reply to a status request, whose errors a member ignores. The peer showed `recovering`, and no log
gave a reason. In a ring of several ranges it was removed after a minute. In a ring of one range it still waited after 2 minutes.

A first guess, that the balancer had donated the peer to an upgraded group, was wrong.

**First fix.** The leader reported such a member id as removed. The peer then tried to join, and exited with "upgrade topicring". This needed no change in 0.4.0.

The campaign's clone now runs the original's release, because a downgrade is not among the faults that it checks.

**Cost.** The peer gave up its old copy like any removed member, so it downloaded the range again after its upgrade. The copy was quarantined only if the group could not confirm 3 others.

**Replaced** by the fix of [8.204](bug-8.204-rolled-back-member-keeps-running.md). This one missed a peer that keeps its member id, and could delete the copy, which is now always quarantined.

**Test.** `tests/simulation/test_older_release.py`.

**Attempt to break the fix.** In a real ring of 3, a peer that was rolled back to 0.4.0 exited with the message after 6 s, and had every row after its upgrade.
In a ring with a group that was not yet upgraded, it joined that group. A rebooted voter of 0.4.0 was readmitted to its mixed group.
