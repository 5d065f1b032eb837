# 8.80: an aborted split during an upgrade ended healthy 0.4.0 peers

- **Found by** a model testing rolling upgrades on real processes.
- **Symptom.** 5 upgraded voters split off 4 learners of 0.4.0 and a new one. The leader restarted during the copy, and the 4 exited with "upgrade topicring".
- **Cause.** A split removes its founders at its first step, which raised the source's version before the new group owned anything. After the abort, no group admitted them.
- **Fix.** A split leaves one member of the oldest release in the source. If it needs every learner, that member first replaces a voter.
- **Rejected.** Postponing the split would stop a ring's growth until its last operator upgrades. Relying on another old group fails if that one upgrades during the copy.
- **Cost.** The source stays at the older version until that member upgrades. If the member is too slow to vote, and only 4 other learners exist, the split waits.
- **Test.** `test_older_learners_return_to_their_group_after_an_aborted_split`.
