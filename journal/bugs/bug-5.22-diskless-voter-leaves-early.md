# A diskless, cut-off voter could leave too early

**Found by** a model reading the journal, and now shown in the simulator. A peer becomes a voter during a partition, loses its disk, and starts on the
other side. No record there lists it, so `leave` succeeds.

**Effect.** That of a dead voter. Its group replaces it, unless the majority loses power first. Then the range needs `recover`. Nothing is lost.

**Fix.** When a directory gets its first replica, the peer stores which groups are reported as leaderless, with their terms. `leave` refuses while one of those
reports still stands, also after a restart.

**Rejected.** Requiring an answer from every group would let one dead range block every `leave`, which is bug 5.14.

**The first 20 s.** The reports take that long to reach the other side of a partition, so a peer that rejoined sooner still left. A new directory now also
probes each group once, 4 at a time, and stores those that fail. `leave` probes the stored groups again, or all groups until the first probes have ended.
On 10 real peers, a peer that joined 15 s into a partition left before this change. After it, that peer was refused, also after a restart, and left once the
partition had healed. A peer that had joined earlier left in 1 s.

Collecting reports for 30 s more was rejected: it would also stop a peer that joined just before a range failed. Skipping each range whose record is empty
failed the test, because a cut-off group's record is outdated. Only an empty ring is skipped, so founding costs nothing.

**Cost.** A new peer that joins while a range is down cannot leave until that range is back. A peer that joins a small ring with data makes one call for each range.
20 peers that joined 100 simulated ones caused 695 and 698 handshakes, against 696 without probes.

**The remaining triggers.** Only the reports applied if there were over 8 groups to probe ([8.188](bug-8.188-probes-slow-mass-join.md)), if no record showed any descriptor, or if the peer restarted before its probes had ended.
All three had one cause: the peer stored failures, so a probe that it had not made counted as a success.

**The final rule** replaces both mechanisms above. A new directory stores the groups that have answered a probe, beginning with none. `leave` needs an answer from every group of a map without gaps,
and probes the missing ones for 10 s. Every 10 s, a member also probes each missing group to which it has a link, and one other. Once all have answered it stops for good, so a range that fails later blocks nothing.
On 22 real peers with an empty ring, a peer that joined beside a paused group and restarted at once was refused after 12 s, and left in 2 s once the group had resumed. A peer that had joined 25 s before the pause left in 1 s, as did one right after a plain join.

**Its cost.** A range that fails before a new peer has reached it, usually within 20 s of the join, blocks that peer's `leave` until it returns or is recovered. Each new peer makes a call for each range, and a few more writes.
A probe shows that a group has a leader, not who its voters are. Those come by gossip, as for any other peer.

**Wrong at first.** The stored answers were read during the start. That changed the schedule of every simulated peer, and two unrelated scripts then missed their assertions. They are now read on first use.

**Test.** `test_diskless_voter_that_is_cut_off_from_its_group_does_not_leave`, and the tests after it.

**A second model tried** `leave` right after a join on 15 real peers: plainly, with a paused voter in each group, with another group's leader killed, and beside a range that died 2 s after the join.
Each took 1 s. A peer that joined after the range had died was refused until it returned.

**A third model tried** the final rule on real peers. 10 simultaneous `leave` commands right after a join took 1 to 7 s, also in a ring of 0.4.0. One beside a lost range was refused, and succeeded after `recover`.

**Expected to fail.** `test_new_peer_leaves_while_another_range_is_down`, which shows the final rule's cost.
