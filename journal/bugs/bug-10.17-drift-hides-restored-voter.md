# 10.17: drift during a long partition hides a memory snapshot (open)

- **Found by** the derivation of [10.10](bug-10.10-snapshots-that-stay-undetected.md).
- **Symptom.** A voter resumes with unchanged clocks from a snapshot of 16 s, and meets nobody for 300 s, in which its clock runs 1% fast. It then elects a leader with two voters that lack a write.
- **Cause.** The gap allows only for the drift during about 30 s. At 50 ppm, the same takes 10 hours.
- **No rule on these clocks can fix it.** Take two runs, in each of which voters 1 and 2 crash, and 3 is cut off from 4 and 5 for 27 minutes. In the second, 3 has resumed from a snapshot of 16 s, and runs 1% fast.
  Both runs end with equal ids, terms, logs and group clocks. A wall clock runs at the rate of the monotonic one, so it is right again too. The first run must elect a leader, because a majority runs and is connected. So the second does.
  Refusing both would make every bare majority with a voter that was away for minutes wait for an operator.
- **Wrong claim.** This file said the same of the run of 300 s. There the clocks still differ by 13 s, and correct ones by at most 6.5 s.
- **Tried.** A gap of 7.2 s, the best constant, detects that run, and the other 44 tests of `test_group_clocks.py` pass. But it only moves the bound to about 6 minutes.
  It would also turn a clock that stops for 8 s into a new id, or in a bare majority into [an outage](bug-9.52-restored-voter-of-three-votes-twice.md). It was not kept.
- **A faster way there,** by reading. A time daemon that slews instead of stepping changes the monotonic clock too, and chrony may do so by 8%. A group clock on `CLOCK_MONOTONIC_RAW` would resist that, and was not built.
- **Where the hypervisor [counts restores](../vm-generation.md),** the snapshot is detected.
- **Tests.** `test_drift_can_give_a_restored_voter_the_clocks_of_one_that_was_only_cut_off`, and, expected to fail, `test_drift_during_a_long_partition_does_not_hide_a_restored_voter`.
