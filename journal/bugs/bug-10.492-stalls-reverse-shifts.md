# 10.492: each stall of a group reversed the shifts of others

- **Found by** random rings in the ring model, at 94% of their capacity.
- **Symptom.** Two ranges passed the same rows back and forth every minute.
- **Cause.** The plan would have filled a third range beyond its capacity, so its voters refused, and it counted as stalled. For 45 s the flows then had another goal, and for 15 s the old one again.
- **Fix.** No shift is planned beyond a capacity. A group that has stalled gets further attempts, but other shifts rely on it only once its range or its members have changed.
- **Test.** `test_shifts_between_other_ranges_do_not_rely_on_a_group_that_has_stalled`.
