# A relay without routes hid a healthy range

**Found by** a model testing regions. A peer that reached only its own region made its range unavailable there for 30 s.

**Cause.** Calls took a relay while the link to it worked, and each failure was blamed on the target.

**Fix.** A relay that fails for two different targets in a row is skipped for 30 s. Calls then take another member, a sibling or a new link. Dialing
each failed target instead was rejected, because all those handshakes would start when a partition heals.

**Cost.** Two dead members can make a healthy relay be skipped, which adds a hop.

**[Fixed later](../write-congestion.md#known-issues).** A batch that is already on a slow relay's link stays there until its call times out. In the simulator, a batch of 400 KB through a follower
with a downlink of 20 KB/s failed at its timeout of 10 s, and took 1 s when another follower was the slow one.
Abandoning the call once the range's record shows the relay as impaired was tried, and changed nothing: its small appends stay timely, so its leader finds it healthy.
The sender cannot tell the relay's slow downlink from its own slow uplink, on which a second copy would make both late.

That was tried too. After 2.9 s without a reply from its relay, the sender dialed the leader and sent it a copy with the same request id. The expected failure then passed.
But on a sender's uplink of 70 KB/s, 3 of 3 batches failed at their timeout, which took 6.5 s each without the copy. At 80 KB/s, 1 of 3 failed. The change was dropped.

**Test.** `tests/simulation/test_relays.py`.
