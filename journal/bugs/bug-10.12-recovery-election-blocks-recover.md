# 10.12: a recovery election without an acknowledged write blocked its range and `recover`

- **Found by** the script of [10.11](bug-10.11-stopped-clock-hides-restored-voter.md), and reproduced in the simulator. It now takes more than the fault model allows.
- **Symptom.** All five peers named one leader, which never served. `recover` refused, because the group had a leader.
- **Cause.** The rolled-back voters had changed their ids, and won a recovery election by their later term. The holders dropped that leader's appends without a reply, and its first entry needed their disks.
- **Fix.** A holder still takes nothing, but replies. No recovery may lack an acknowledged entry, so that leader [gives way](../log-digests.md#who-gives-way).
- **Limit.** The holder must know its last committed entry as acknowledged, as it does after a restart or an idle heartbeat.
- **Test.** `test_recovery_election_without_an_acknowledged_write_does_not_block_recover`.
