# The balancer ignored protocol versions

**Found by** a model testing rolling upgrades. An old spare was donated to an upgraded group and refused, again and again. A merge left 4 old peers
without any group.

**Cause.** A group admits no peer below its version, and nothing in the balancer knew that.

**Fix.** Donations and joins choose only groups that admit the peer. A merge that would leave a peer without such a group is neither proposed nor
accepted.

**The last old group.** Without a spare peer, it then stayed at 4 live voters, and `leave` waited in it. Now the first two adjacent upgraded groups that have
5 live members merge instead, and one of the released peers joins the old group. They wait 90 to 135 s, because only a group's own leader knows whether the missing
voter is restarting for its upgrade.

On 15 real peers, of which one had 0.4.0, the group had 5 healthy voters 138 s after a kill. All 755 writes of that run succeeded, and the ranges counted as many.

**Cost.** One range is copied, as in any repair by a merge.

**Open.** A ring of 2 ranges has no such pair, nor has one of 3 whose old range is in the middle. The old group then waits until a peer joins, or for its own upgrade.
Admitting old peers to an upgraded group would let its replicas diverge. Merging the upgraded range into the old group would put healthy keys on 3 or 4 voters,
and under the older release's rules.

**Test.** `tests/simulation/test_repair.py`, with an expected failure for 2 ranges.

**A second model tried** 6 simulated ranges for 8 minutes. They merged once if the old group had lost 2 voters, and once if it refused every new member. No such merge was proposed if it had no leader, or if no peer was old.
