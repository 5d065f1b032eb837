# 6.3: `LocalCluster.start_peer` dropped added peers

- **Found by** a model testing the operator's tools.
- **Symptom.** After `cluster add`, a restart removed the new peers from `cluster.json`.
- **Cause.** It saved the state that it had in memory, without the lock.
- **Fix.** It takes the directory's lock and loads the added peers first. `close` had the same outdated list, and now stops them too.
- **Cost.** Concurrent `start_peer` calls run one after another.
- **Test.** `test_local_cluster_keeps_and_stops_the_peers_that_a_command_added`.
