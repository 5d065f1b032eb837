# A repair merge retried a dead neighbour without end

**Found by** a model testing rebalancing: `leave` hung in a healthy group.

**Cause.** The merge always took the smaller idle neighbour.

**Fix.** Merges and donations skip groups that are reported as leaderless. A leader remembers its failed handoffs, prefers the partner that failed
longest ago, and backs off.

**Cost.** After repeated failures, a handoff may begin 30 s late.

**Test.** `tests/simulation/test_repair.py`.

**Tried again** on real peers, with a paused neighbour, both neighbours paused, a target paused in mid-merge, and a crash instead of `leave`. Each merge completed
within 30 s of having a live neighbour, and the listings were exact.

A `leave` that never ended, in a scripted group of 6 with a killed voter, was no bug: the script had disabled the balancer, which supplies the second replacement.
With the balancer it ended in all 16 simulated cases, and in 6 to 9 s on rings of 6, 11 and 12 real peers.
