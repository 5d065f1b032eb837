# `--no-vote` peers keep a range after the other peers have left

Open.

**Found by** a model testing the balancing fixes. Of 10 willing and 5 `--no-vote` peers in 2 ranges, 5 willing ones leave.
The ranges do not merge, so one has only `--no-vote` voters, and is unavailable while most of them are off.

**Cause.** The fix of 5.16 limits `min_count` in `RingHistory.update_limits` by the willing peers, but not `max_count`.

**Considered, not tried.** The same limit on `max_count`. An existing ring of mostly `--no-vote` peers would then merge into
a few large ranges, whose groups could not admit all of its peers.

**Test.** `test_range_merges_once_its_willing_voters_have_left` in `tests/simulation/test_repair.py` (expected to fail).
