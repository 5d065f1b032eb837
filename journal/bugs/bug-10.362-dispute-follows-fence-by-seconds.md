# 10.362: a peer answered from a mistaken recovery for seconds after the contact

- **Found by** [the design of disputes](../disputes.md#what-the-random-runs-found), and measured in the simulator.
- **Symptom.** After a partition healed, a peer of the serving side had the fence but not the dispute, and so routed to the new owner. In 60 mistaken recoveries among 30 peers, that lasted up to 3.7 s, and over 0.4 s in 6.
- **Cause.** The fence reached the given-up group only by gossip, although it had just removed that group from the range map.
- **Fix.** A peer that learns of a fence sends it to the leader and the linked members of each group that it removes. Their reply has the dispute. The same 60 runs gave at most 0.12 s. The last peer of either side had the dispute after at most 1.3 s, against 4.3 s.
- **Cost.** Once for each recovery, every peer makes those calls, mostly to lost peers.
- **What remains.** That round trip, and the peers that the news has not reached. To those, nothing differs from a correct recovery, or from a partition. Holding the new routes until the reply would close only the round trip, and was not built.
- **Test.** `test_peer_that_learns_of_a_fence_gets_the_dispute_without_gossip`.
