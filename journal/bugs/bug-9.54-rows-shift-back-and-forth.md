# 9.54: two nearly full ranges shift the same rows back and forth

- **Found by** seed 1000520 on 93a9de11: 20 unequal peers, in 3 ranges where there should be 4. No checker reported a loss or a wrong answer.
- **Symptom.** 177 rows crossed one boundary every 3 s, from second 137 until the run ended at second 727. The fourth range never formed.
- **Cause.** Two rules of `balancing/ranges.py` contradict each other.
  1. `_can_await_split` (323a20a1) gives no split to a range that lacks the members for it, is oversized, and is over 60% full. So its neighbour gets the split.
  2. `_compute_excess` counts that neighbour's planned second piece as free capacity. So the excess goes there, although a large range on the other side has room.

  The neighbour is then the oversized one, and the roles swap. No learner moves either: the recipient changes within `DONATION_DELAY`, which is 4 s.

  | Rows | Fair sizes | Members | Pieces | Planned shift |
  |---|---|---|---|---|
  | 2,899, 1,770, 1,575 | 3,517, 1,364, 1,364 | 5, 8, 7 | 1, 1, 2 | 135 rows, from the second range to the third |
  | 2,899, 1,593, 1,752 | The same | The same | 1, 2, 1 | 252 rows, from the third range to the second |
- **Fix.** Where capacities matter, flows count on no split that lacks its members, and such a range shifts meanwhile. That replaces both rules.
- **Test.** `tests/unit/balancing/test_awaited_split.py`. The seed passes.
