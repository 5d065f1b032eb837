# 10.8: a snapshot from before its id had heard a leader went unnoticed

- **Found by** the design of the group clock, which [listed it](../memory-snapshots.md#what-remains), although the fault model includes it. Reproduced in the simulator.
- **Symptom.** The restored voter and two lagging ones answered without an acknowledged write.
- **Cause.** Such an id has no group clock, so nothing shows the snapshot's age.
- **Fix.** No clock is needed. Only a founder is a voter before it has heard a leader, so any other such id expires at a vote request or a poll that is addressed to it.
- **Cost.** A peer without a copy that has just been given a slot changes its id, if the leader dies before its next heartbeat.
- **Test.** `test_snapshot_from_before_its_id_had_heard_a_leader_forms_no_quorum`. Founders [remain](bug-10.10-snapshots-that-stay-undetected.md).
