# `--no-vote` peers kept a range after the other peers had left

**Found by** a model testing the balancing fixes. Of 10 willing and 5 `--no-vote` peers in 2 ranges, 5 willing ones leave.
The ranges do not merge, so one has only `--no-vote` voters, and is unavailable while most of them are off.

**Cause.** The fix of 5.16 limited `min_count` in `RingHistory.update_limits` by the willing peers, but not `max_count`.

**Fix.** The same limit on `max_count`, from the last minute's peak of willing members, so that a restart merges nothing. It does not apply while the remaining
groups could not admit all peers, or while a peer runs 0.4.0, whose leaders would split the range again.

**Cost.** An existing ring with many `--no-vote` peers merges into fewer, larger ranges after its upgrade, as far as their voters have room.

**Test.** `test_range_merges_once_its_willing_voters_have_left` in `tests/simulation/test_repair.py`.
