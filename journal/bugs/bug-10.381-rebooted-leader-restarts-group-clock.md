# 10.381: a rebooted leader with another wall time expires correct voters (open)

- **Found by** the fuzzer of [10.380](bug-10.380-senders-clock-expires-voters.md). 0.6.0 has the same rule.
- **Symptom.** 3 voters reboot and resume while the other 2 are stopped. One of the 3 crashes, and the 2 return. The group has no leader until the fifth voter returns, or an operator runs `recover`.
- **Cause.** A reboot loses the group clock, so that leader restarts it at its wall time. If its error differs by over 14.2 s from that of the clock which founded the group, either side looks restored.
- **Options, none built.** The electors' median would tolerate one wrong clock, but fail with a first slot that is always wrong, which works today. An offset from the wall clock on disk would tolerate constant errors, but not a clock that the reboot corrects.
  Exempting voters from before the restart would exempt their snapshots too.
- **Test.** `test_group_survives_majority_reboot_after_its_wall_clocks_were_corrected`, which is expected to fail.
