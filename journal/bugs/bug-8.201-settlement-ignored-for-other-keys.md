# 8.201: a rival that was marked as a settlement was ignored for other keys

- **Found by** a model testing rival recoveries, in the simulator and on real processes.
- **Symptom.** Long after one settlement, both sides of a partition ran `recover` again. A range that one side had kept live reverted to the other side's old copy: 0 of 20 rows. It was not listed as contested.
- **Cause.** One side restored other keys from old rival copies, which made its fence a settlement. The ranking ignores a settlement that left no copy of the keys, and did so even for keys that it had never assigned. One fence alone has no rival.
- **Fix.** A settlement is ignored only for the keys in its intervals.
- **Cost.** None.
- **Test.** `test_settlement_of_other_keys_is_still_a_rival`.
- **Independent attempt.** 180 new seeds with up to two partitions in a row, or three sides, did not break it. One lost 3 writes of a side whose fence the other run already knew, and whose peers it confirmed as lost: the documented limit for partitions.
  On real processes, only the first case was repeated.
