# 8.204: a rolled-back member kept running, and wrote with the old rules

**Found by** a model testing upgrades. It started 0.4.0 on a member's directory of format 2 after the group had reached protocol version 5.
The peer still ran after 60 s, and no log said why. Overlapping updates through it emptied 20 of 20 sources, and a revoked token wrote through it.

**Cause.** The fix of 8.196 already covered a copy of the directory, which gets a new member id. A peer that is rolled back within a second of its upgrade keeps its id.
The members dropped its messages, but the leader still sent it heartbeats. Release 0.4.0 asks for its status only while it hears no leader, and the leader would have
replied `MEMBER`. That release also coordinates writes while it is unready, with or without a group.

**Fix.**
- Members send nothing to a listed id whose messages they refuse, while its link has the older version.
- The leader answers the status request of any downgraded peer of a listed name with `REMOVED_WITH_FEW_COPIES`. The peer quarantines its copy, tries to join and exits
  with "upgrade topicring", 3.5 to 7 s after its start on the real 0.4.0. This replaces the fix of 8.196, whose `REMOVED` deleted the copy, although the manual says that the peer keeps its data.
- Once every record of a complete map has version 5, replicas refuse the writes of a sender of version 4. That covers the seconds before the exit, and a peer that fits no range (8.212).
  A check at the replica alone failed the test with 3 ranges: a relay hides the sender. So relays check too.

Refusing the hello was considered, but not built. It would not end the peer, and a stale record could cut off one that has rightly moved to an older group.
A removal notice would make 0.4.0 delete its copy.

**Cost.** After its upgrade, the peer downloads its range again, beside the quarantined copy. Writes through a 0.4.0 peer fail once all groups have upgraded.
A peer whose group has no leader keeps running, and keeps its copy for the group.

**Tests.** `tests/simulation/test_older_release.py`.

**Attempt to break it.** A model testing upgrades used the real 0.4.0 under writes, on 11 to 17 peers in 2 or 3 ranges. No listing differed from the acknowledged writes.
- A rolling upgrade beside a stopped member, with 2 early rollbacks per group, refused no probe write through either release.
- Six members, 2 per group, were rolled back on copies of format 2. All exited within 7 s of the last start, with their copies in quarantine. So did 2 that were rolled back as soon as they were ready.
- With 3 of 5 voters rolled back, the range had no leader until their upgrade, and their writes got 503.
- Six members were killed and upgraded as they quarantined their copies, and 7 were upgraded around a `leave`. All became ready.
- Beside a group of version 4, a rolled-back member does not exit: it quarantines its copy, and joins that group.
