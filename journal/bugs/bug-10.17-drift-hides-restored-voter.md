# 10.17: drift during a long partition hides a memory snapshot (open)

- **Found by** the derivation of [10.10](bug-10.10-snapshots-that-stay-undetected.md).
- **Symptom.** A voter resumes with unchanged clocks from a snapshot of 16 s, and meets nobody for 300 s, in which its clock runs 1% fast. It then elects a leader with two voters that lack a write.
- **Cause.** The gap allows only for the drift during about 30 s. At 50 ppm, the same takes 10 hours. Founders that store their group seconds apart can hide as much of a snapshot from before their first leader.
- **Not fixed,** because the three clocks read exactly as after a partition without a snapshot. A gap that shrinks with the time since the last leader would reach 0 after 12 minutes, and expire every id after any longer outage.
- **Test,** expected to fail: `test_drift_during_a_long_partition_does_not_hide_a_restored_voter`.
