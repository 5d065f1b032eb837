# `status` reported no leaderless range while every range was down

**Found by** a model testing the alerts. After all 15 peers had stopped and 2 had restarted, `ring_leaderless_ranges` was 1,
but `status` printed "No live leader 0 of 0 ranges", without its advice.

**Cause.** The fix of 5.25 counted no gap in an empty map, because a joining peer has one too.

**Fix.** An empty map counts as one gap if the peer is a member of a group, as in the metrics.

**Test.** `test_restarted_minority_reports_its_leaderless_range` in `tests/simulation/test_map_gaps.py`.
