# 10.10: two memory snapshots inside the fault model stayed undetected

- **Found by** [the design](../memory-snapshots.md#what-remains) and [an audit](../audit-0.6-losses.md). With unchanged clocks and silent holders, answers lacked an acknowledged write.
- **Cause 1.** A snapshot of 15.0 to 15.3 s was compared with 15 s, on clocks that may run 1% slow and differ by a delay.
- **Fix 1.** The limits are derived from that age: 14.2 s between two clocks, and 14.85 s for a stall, which one clock measures. A first version used 14.2 s for both, and `test_four_of_five_voters_serve_after_a_common_pause` failed: a pause of 14 s follows some idle time.
- **Cause 2.** A founder had no group clock before its first leader, and looked like one that was down since then.
- **Still open.** Starting each founder's clock at 0 [was undone](../majority-clock.md#founders).
- **Tests.** `test_snapshot_whose_age_is_within_the_drift_of_15_s_is_detected`, `test_snapshot_of_a_founder_from_before_its_first_leader_forms_no_quorum`, which is expected to fail.
