# 8.163: keys restarted empty beside a running peer whose failed disk had them

- **Found by** a model reviewing [the fix of 1.6](bug-1.6-older-survivor-ignored.md). Shown only in the simulator.
- **Symptom.** A returning member had the last copy of a lost group's keys, and its disk was too full even to record their quarantine. `recover` planned to restart them empty, and did not name that peer.
- **Cause.** A failed disk stopped the command only outside the live groups, and the member's own group was live.
- **Fix.** Any peer that cannot read its copy stops a plan in which some keys have no copy, or only a quarantined one. So does one that returns in that state during the wait.
- **Cost.** Such a recovery also waits for an unrelated peer with a failed disk, until that is repaired or stopped.
- **Test.** `test_no_keys_restart_empty_while_a_member_of_a_live_group_has_a_failed_disk`.
- **Retest.** On real processes, a full tmpfs without the reserve file stopped the command 3 times. With space added, it restored all 14,000 rows.
