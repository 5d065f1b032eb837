# 10.491: a range with many writes filled while the ring had room

- **Found by** random rings in the ring model.
- **Symptom.** A small range with 135 writes a second, or its neighbour, refused rows at 15 to 24% of the ring's capacity.
- **Cause.** No rows shift across the boundaries of a range with many writes, and no relocation suited its small group.
- **Fix.** While any range is nearly full, the plan ignores all writes.
- **Test.** `test_nearly_full_range_shifts_rows_whatever_its_writes`.
