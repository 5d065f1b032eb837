# 10.490: a learner's departure changed whether the voters were spread

- **Found by** seed 1002462: 17 unequal peers in 4 regions. On 0.6.0 it fails only with `OPENBLAS_CORETYPE=SkylakeX` or `Nehalem`, because its grid is fitted. With the default kernel of our machine, it and 24 variants passed.
- **Symptom.** A learner went back and forth between two groups every 20 s, a large voter was demoted each time, and the third range never formed.
- **Cause.** A region with one member counted as the group's largest region, even if that member was a voter.
  1. Range 0 donates a learner for the split of range 1. A voter is now alone in its region, so another region seems to have 3 voters, and a small learner replaces a large voter.
  2. Regrouping counts regions without the learners, and plans the opposite exchange. The leader never makes it.
  3. A planned exchange postpones the split. So range 1 donates a learner back for the spread, and step 1 follows.
- **Fix.** A voter's region is never counted as another. Regrouping counts regions as the leader does. No learner moves for the spread while a split is postponed.
- **Tests.** `test_departure_of_a_learner_does_not_change_spread_voters`; ring 1149 of `test_random_rings.py`. The seed passes with `SkylakeX`.
