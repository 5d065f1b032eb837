# 10.235: a fast load fills a small range while the ring has room (open)

- **Found by** the ring model, in [the work on unequal capacities](../unequal-capacities.md).
- **Symptom.** With 20 small and 10 large peers, and rows that double every 20 s, a range refuses rows at 12% of the ring's capacity in 1 of 4 seeds.
- **Cause.** The rows of a small range arrive faster than they are moved. This seed was not examined further.
- **Fix.** None yet.
- **Test.** `test_load_that_doubles_every_20_s_is_not_refused_while_the_ring_has_room`, an expected failure. The same seed passes if the load takes 300 s instead of 200.
