# 8.91: `LocalCluster.start_peer` saved outdated pids

- **Found by** a model testing the fix of 6.3.
- **Symptom.** After `cluster up` had restarted one peer, `start_peer` of another put the first one's former pid back into `cluster.json`.
- **Cause.** It loaded only the added peers, and saved the others from memory.
- **Fix.** It first reads the pids of all running peers.
- **Cost.** Each call opens every pid file.
- **Test.** `test_start_peer_saves_the_current_pids_of_other_peers`.
- **Retested.** The pids were also right after `cluster add`, `add_peers` and a restart by hand.
