# 8.62: `cluster down` missed the peers of a concurrent command

- **Found by** a model reading the cluster commands.
- **Symptom.** It reported success, and did not stop the peers that a running `cluster up` or `cluster add` had yet to record.
- **Cause.** It read `cluster.json` without the directory's lock.
- **Fix.** It waits for the lock, says so, and holds it through `--delete`.
- **Cost.** A start that makes no progress delays it until that command's `--timeout` or interruption.
- **Test.** `test_down_also_stops_the_peers_of_a_concurrent_command` in `tests/unit/cluster/test_provisioning.py`.
