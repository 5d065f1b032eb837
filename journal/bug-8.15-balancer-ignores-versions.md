# The balancer ignored protocol versions

**Found by** a model testing rolling upgrades. An old spare was donated to an upgraded group and refused, again and again. A merge left 4 old peers
without any group.

**Cause.** A group admits no peer below its version, and nothing in the balancer knew that.

**Fix.** Donations and joins choose only groups that admit the peer. A merge that would leave a peer without such a group is neither proposed nor
accepted.

**Cost.** The last old group stays at 4 live voters, and `leave` waits in it, until a peer joins or its own upgrade.

**Test.** `tests/simulation/test_repair.py`.

That remainder has a test that is expected to fail. Admitting old peers to an upgraded group would let its replicas diverge.
