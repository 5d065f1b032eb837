# A repair merge retried a dead neighbour without end

**Found by** a model testing rebalancing: `leave` hung in a healthy group.

**Cause.** The merge always took the smaller idle neighbour.

**Fix.** Merges and donations skip groups that are reported as leaderless. A leader remembers its failed handoffs, prefers the partner that failed
longest ago, and backs off.

**Cost.** After repeated failures, a handoff may begin 30 s late.

**Test.** `tests/simulation/test_repair.py`.

**Tried again** on real peers, with a paused neighbour, both neighbours paused, a target paused in mid-merge, and a crash instead of `leave`. Each merge completed
within 30 s of having a live neighbour, and the listings were exact.
