# 8.90: an interrupted first `cluster up` hung, or left an unusable directory

- **Found by** a model testing the fix of 8.25.
- **Symptom.** After two signals 2 ms apart, `cluster up` and `cluster down` refused the directory. After one signal during a fork, the command never exited.
- **Cause.** The second signal interrupted the cleanup. In the other case, the fork server got its SIGTERM within a fork hook, whose exceptions Python discards.
- **Fix.** An interrupted cleanup is repeated. Commands that clean up after a SIGHUP ignore further ones, since a closed terminal can send two.
  The launcher closes the fork server's pipe before it waits, which also ends that process.
- **Also fixed.** A signal between saving `cluster.json` and detaching killed the restarted peers, which made `test_terminated_restart_leaves_its_peers_running` fail once. It now waits for both steps.
- **Failed fix.** Repeating the cleanup was not enough: a further pending signal was raised between two attempts. Of 6 bursts of 8 signals, 3 left an unusable directory, and one of those commands hung.
  The cluster commands now drop a stop signal while an earlier one's exception propagates. The cleanup also covers the creation of the exchange and the first save of `cluster.json`. None of 20 bursts then did.
- **Cost.** Only SIGKILL aborts that cleanup.
- **Tests.** `tests/integration/test_cluster_ownership.py`.

**Retested by another model.** After each of 16 streams of mixed stop signals, to the command or its process group, `cluster up` and `cluster down --delete` worked.
