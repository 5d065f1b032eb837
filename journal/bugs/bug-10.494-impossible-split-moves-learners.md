# 10.494: learners keep moving for a split that cannot happen (open)

- **Found by** rings 20035 and 20997 of 1,000 random rings in the ring model.
- **Symptom.** A learner changes its group, and copies a range, every 15 to 30 s. No range splits, and no rows move.
- **Cause.** The ring needs another range, but the chosen one cannot get 5 founders. In the first ring, half of the learners avoid voting, and `has_founders` counts them. In the second, the ring is full,
  and the learners probably do not fit the range's own rows. Its donors and it then count as stalled, so the split goes to another range, which takes the learners that do fit.
- **Fix.** None tried. `has_founders` should count only the learners that the donations can deliver, and a donor without one should get no part in the plan.
- **Test.** `test_learners_stop_moving_for_a_split_that_cannot_happen`, an expected failure.
