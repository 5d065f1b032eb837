# 10.1: a restored leader of 3 voters lost acknowledged writes

- **Found by** an independent tester's script, which reverts a real process while both followers restart.
- **Symptom.** Five later writes were acknowledged, and two were on one disk. Replicas differed, and no log said so.
- **Cause.** The leader reused positions of its term. Its followers took those entries for their own, skipped them, and reported them as synced. The checks by rounds and indices needed state that a restart clears.
- **Fix.** [Digests](../log-digests.md). Each status names the last entry that the leader must have, and a leader that lacks it quarantines its copy. Appends, acks, polls and pulled entries compare digests too.
- **Tests.** `tests/unit/raft/core/test_digests.py`, `test_restored_leader_loses_its_id_to_restarted_followers`, `formal/rollbacks.pml`.
