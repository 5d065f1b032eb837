# A peer near its memory limit joined and left in a loop

**Found by** a model reading the journal. In the simulator, the peer joined 22 times in 2 minutes.

**Cause.** A range's record omits its deduplication records and may be stale, so the joiner's check passed and the leader's failed.

**Fix.** After leaving a range for its size, a peer skips those of at least 0.8 times that size for 15 s, doubling to 4 minutes. Publishing the
records' size had been tried before, and dropped.

**Cost.** Freed space may be noticed 4 minutes late, unless the peer restarts.

**Test.** `tests/simulation/test_capacity.py`.
