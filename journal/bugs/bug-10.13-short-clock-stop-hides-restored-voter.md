# 10.13: a clock that had lost 12 s hid a memory snapshot of 25 s

- **Found by** an independent tester's script. Three voters elected a leader, and answered without acknowledged writes.
- **Cause.** The stopped clock was within 15 s of both others. It counted as the second witness, and the candidate took its time. [10.11](bug-10.11-stopped-clock-hides-restored-voter.md) and its model knew only clocks that lose all of the age.
- **Fix.** Each vote is compared with [the majority's time](../majority-clock.md), which in a bare majority is the highest.
- **Tests.** `test_stopped_clock_does_not_hide_a_restored_voter`, `test_hidden_snapshots.py`.
