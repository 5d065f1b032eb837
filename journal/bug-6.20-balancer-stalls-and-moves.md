# Balancing stalled after a dissolved relocation, and moves peers without need

**Found by** the audit of 0.4 and by runs at 1,008 peers.

## The stall: fixed

The simulator reproduced it: the split came 73 s after the merge.

**Cause.** The range that awaits a relocating group is timed as if it had to act, so that a dead range cannot attract groups forever.
A dissolved group counts for 16 s, and the range was blamed after 15 s, and left out of the plan for 45 s.

**Fix.** When the group expires without a range, the waiting time of the range that only awaited it is dropped. A shorter window would
not do, because the timer starts with the merge, which can take any time. The split still waits for the 16 s.

**Test.** `test_range_that_awaited_a_dissolved_group_is_not_left_out_of_the_plan`. Its script failed under 4 of 6 seeds before the fix, and under
none after it. The test uses a seed that fails without the fix.

## The moves: still open

- **A slow restart merges ranges.** A wait of 90 s instead of 15 s for groups with 4 live members avoided the merge in the test. It was dropped:
  it failed two tests of repair, leaves a group without a fifth copy 75 s longer after a real loss, and does nothing for a group that misses two members.
- **Uneven traffic moves learners far below a group's capacity.** No change was tried. An absolute threshold needs a measurement at that size,
  and it was never shown that the moves caused the refusals.

`test_restart_that_takes_a_minute_merges_no_ranges` and `test_query_rate_far_below_the_capacity_of_a_group_moves_no_learner` are expected to fail.
