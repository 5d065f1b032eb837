# 10.10: two memory snapshots inside the fault model stayed undetected

- **Found by** [the design](../memory-snapshots.md#what-remains) and [an audit](../audit-0.6-losses.md). With unchanged clocks and silent holders, answers lacked an acknowledged write.
- **Cause 1.** A snapshot of 15.0 to 15.3 s was compared with 15 s, on clocks that may run 1% slow and differ by a delay.
- **Fix 1.** The limits are derived from that age: 14.2 s between two clocks, and 14.85 s for a stall, which one clock measures. A first version used 14.2 s for both, and `test_four_of_five_voters_serve_after_a_common_pause` failed: a pause of 14 s follows some idle time.
- **Cause 2.** A founder had no group clock before its first leader, and looked like one that was down since then.
- **Fix 2.** If the wall clocks of a new group's voters agree, each starts its group clock at its own. Starting at 0 [had been undone](../majority-clock.md#founders), and the sender's wall time [was a bug](bug-10.380-senders-clock-expires-voters.md).
- **Evidence.** `run_founder_seed` takes the snapshot before the first leader, with clocks that drift by 1%. Without the founders' clocks, 188 of 200 seeds failed. With them, 1,000 pass.
- **Still open.** A group has no clock before its first leader if its voters' wall clocks differ by over 0.5 s, or one runs 0.6.0. A wrong clock whose offer is slow can seem to agree, and hides as much of an age, at most 4 s.
- **Tests.** `test_snapshot_whose_age_is_within_the_drift_of_15_s_is_detected`, `test_snapshot_of_a_founder_from_before_its_first_leader_forms_no_quorum`, `test_founder_clocks.py`, in which the test beside a wrong wall clock is expected to fail, and the last two of `tests/simulation/test_founding.py`.
