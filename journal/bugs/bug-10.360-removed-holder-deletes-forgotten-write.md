# 10.360: a removed holder of a forgotten write deleted its copy

- **Found by** looking for the cause of [10.216](bug-10.216-damaged-diverged-copy-has-no-alert.md) elsewhere, and reproduced in the simulator.
- **Symptom.** Voters resumed from memory snapshots that nothing revealed, and replaced the silent holder of an acknowledged write. When it returned, it deleted the last copy of that write, and no peer warned.
- **Cause.** Only a follower's status compares its log with the leader's. A removed member sends none. One that is behind the leader's trimmed log has nothing to compare, and a snapshot replaces its copy.
- **Fix.** The capture of a member that is out of contact lists its last 64 acknowledged requests. After a removal the leader looks them up, and after catching up the member does. If one has no record, the copy is quarantined.
  That list may name a rejected write, so the check of 10.216 then replays the log, and either raises `lost_writes` or lets the copy go.
- **Cost.** One call for a member that was removed while it was absent. Its leader looks up 64 records.
- **Limits.** Those of 10.216. A member that crashes between the install of a snapshot and that comparison has lost its capture. A group that has merged away is not asked, nor one with a peer of 0.6.0.
- **Tests.** `tests/simulation/test_forgotten_writes.py`.
