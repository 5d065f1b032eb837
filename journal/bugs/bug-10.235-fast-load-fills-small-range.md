# 10.235: a fast load fills a small range while the ring has room

- **Found by** the ring model, in [the work on unequal capacities](../unequal-capacities.md).
- **Symptom.** With 20 small and 10 large peers, and rows that double every 20 s, a range refuses rows at 12% of the ring's capacity in 1 of 4 seeds.
- **Cause.** In random rings with this symptom, a range waited for a split instead of shifting, its writes closed its boundaries, or a shift and the load together overfilled it. This seed was not traced by itself.
- **Fix.** The first two are [gone](../balancer-cycles.md). For the third, a full range that is about to shed rows answers `overloaded`, which clients retry.
- **Tests.** `test_load_that_doubles_every_20_s_is_not_refused_while_the_ring_has_room`, in which no range fills; `test_full_group_that_is_about_to_shed_rows_asks_for_a_retry`.
- **Expected to fail.** `test_ring_without_a_learner_regroups_unequal_peers`, in a ring that is 60% full.
