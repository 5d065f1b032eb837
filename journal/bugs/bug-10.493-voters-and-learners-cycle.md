# 10.493: further cycles of voters, learners and rows

**Found by** random rings in the ring model. **Test.** The rings below, in `tests/unit/balancing/test_random_rings.py`.

| Ring | Symptom and cause | Fix |
|---|---|---|
| 1155 | Three small learners were promoted for the spread before a plan had called them unsuitable. The range refused rows at 20% of the ring's capacity. | The plan names the suitable members instead. |
| 1780 | A voter was released for a repair. The pending repair emptied the plan, so it was promoted again, twice a second. | No learner is suitable while a repair is due. |
| 295, 10618 | A voter's disk was too small for its range's large rows, but not for average ones. So it was demoted and promoted. A learner was sent to such a range, and returned. | A learner must fit the range's own rows. |
| 114 | Regrouping took a learner that was about to replace a dead voter, and repair took it back. | Such a group donates none for regrouping. |
| 535, 1582 | Learners were sent to a dead group, or were expected from one, so that the split went to each range in turn. | A leaderless group neither gives nor receives. |
| 2181 | A learner was sent for the spread to a range that exceeded its voters' capacity. | Only a repair or a split does that. |
| 20529 | A voter was released in favour of a larger learner. That reversed the ranks of two groups, and the exchange with them. | Its successor must not be larger. |
| 10191 | Shifts counted on the relocation of a dead group, and were undone when it stalled. | No merge is planned for a leaderless group. |
