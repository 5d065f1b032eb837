# 8.25: SIGHUP during the first `cluster up` left an unusable directory

- **Found by** a model testing the operator's tools.
- **Symptom.** After a closed terminal, both `cluster up` and `cluster down --delete` refused the directory.
- **Cause.** Only SIGINT and SIGTERM ran the cleanup of a failed start.
- **Fix.** SIGHUP and SIGQUIT do too. After SIGKILL the files remain, and the error asks for another directory: without `cluster.json`, nothing shows that they are the cluster's.
- **Cost.** None.
- **Test.** `test_hangup_during_the_first_start_leaves_a_usable_directory`.
