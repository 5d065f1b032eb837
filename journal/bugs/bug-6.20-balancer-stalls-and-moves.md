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

## A slow restart merged ranges: fixed for one voter

A wait of 90 s instead of 15 s for every group with 4 live members was dropped: it failed two tests of repair, and leaves a group without a fifth
copy 75 s longer after a real loss. The wait now applies only if the voter announced its stop to the leader, as it does on SIGTERM.

**Cost and limit.** A peer that is stopped for good, or closes its replica for a failed disk, delays the merge by as much. A group whose leader changes
meanwhile still merges after 15 s.

## Two stopped voters, or a lost region, merged ranges: fixed

The wait of 90 s now applies if all missing voters have announced their stop. A group that lacks only members of a lost region waits for 5 minutes. A region is lost if over half of
its peers, and at least 5, are missing; "all of them" would wait for the slowest record. The 10 minutes of a lost host would exceed the simulator's limit for convergence.

**Cost.** Such a group has 3 or 4 copies for that long, and with 3, one more failure stops its writes. A crash of a few peers still causes a merge after 15 s, as the repair that it is.
The run with a region cut off at full size was not repeated.

**Tests.** `tests/simulation/test_unneeded_moves.py`.

## Uneven traffic moves learners far below a group's capacity: [fixed later](../write-congestion.md#known-issues)

**A failed attempt.** A group requested learners only above an absolute rate for each member. At 100 searches a second, the test below passed, but both tests of a
flash crowd failed: the busiest member stayed at 2.7 times the mean, and hot groups kept 5 members. At 45, all three failed. Those tests require a move at about
24 searches a second for each member, and this one forbids it at 50, so no threshold satisfies both. It was never shown that the moves caused the refusals.
