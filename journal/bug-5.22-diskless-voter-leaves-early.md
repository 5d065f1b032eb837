# A diskless, cut-off voter could leave too early

**Found by** a model reading the journal, and now shown in the simulator. A peer becomes a voter during a partition, loses its disk, and starts on the
other side. No record there lists it, so `leave` succeeds.

**Effect.** That of a dead voter. Its group replaces it, unless the majority loses power first. Then the range needs `recover`. Nothing is lost.

**Fix.** When a directory gets its first replica, the peer stores which groups are reported as leaderless, with their terms. `leave` refuses while one of those
reports still stands, also after a restart.

**Rejected.** Requiring an answer from every group would let one dead range block every `leave`, which is bug 5.14.

**Cost and limit.** A new peer that joins while a range is down cannot leave until that range is back. The reports take about 20 s to reach the other side of a
partition, so a peer that becomes a voter, loses its disk and rejoins within that time is still treated like a dead voter.

**Test.** `test_diskless_voter_that_is_cut_off_from_its_group_does_not_leave`. The next test shows the limit, and is expected to fail.
