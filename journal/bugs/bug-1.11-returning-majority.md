# A majority that returns after `recover` serves old data

**Found by** a model reading the documented limits, and shown on real processes.

**Symptom.** 3 of 5 voters restarted after `recover`, while the new group was paused. They elected a leader, returned a deleted descriptor, and acknowledged writes that were later quarantined.

**Cause.** A starting peer asked about fences for 1 s, and then served whether or not anyone had answered. A resumed peer did not ask.

**Fix.** A member that starts from its disk, or finds a timer over 15 s late, does not lead or answer quorum reads until a leader confirms it, it has the fences of all its voters,
or it has those of an *informed* peer: a member of any group that has passed this check and run since. A recovery tells every running peer, so an informed peer knows all fences.
Votes need no gate, because an informed candidate implies that there is no fence. `recover` accepts a group that cannot pass the check.

**Corrected later.** The first limit was 5 s, and assumed that a recovery waits longer for a paused peer. Nothing ensured that, and the fence went only to the surveyed peers.
`formal/fences.pml` finds a violation without the repeated calls, and in the simulator a majority that returned just after the fence lost its writes.
A recovery now calls the unreachable peers for 22 s, and stops if one returns with a copy. The old limit also left 4 of 5 voters waiting after a stall of 7 s or a laptop's suspend, where 0.4.0 served.
The kernel reports a suspend, in which no voter on that host can have run, so those voters need not answer.

**Rejected.** Serving once all voters but one have answered: `recover` runs on a single survivor (`WITHOUT_EVERY_VOTER` in the model). A limit of minutes: every recovery would take as long.

**What has no fix.** In each pair, the serving peers have the same disks, messages and clock readings.

| Run 1 | Run 2 | In both |
|---|---|---|
| D and E lose power. A, B and C are promised to go on. | D and E are cut off, and their operator confirms `recover`. | A, B and C serve. A pause that stops their clocks is the same. |
| All peers stop, and only one group's voters start again. They are promised to serve. | Meanwhile other peers, now out of reach, have recovered the range. | The voters serve. |
| E is dead. The other four pause for a minute. | In that minute E starts, recovers the range, gains members, and is cut off. | The four wait. |

**A partition with one open link.** A simulated run lost 32 writes although both sides had run `recover`, which normally makes them rivals. Two dials were under way when the
partition began, and their links carried each side's fences to the other. The last `recover` therefore knew the other side's fence, listed all 8 of its peers as unreachable, and was confirmed.
That is the first row of the table. With those two dials refused, the same seed ends in rivals and passes.

**Cost.** If every peer of the exchange was stopped or paused, and every group lacks a voter, the ranges wait for it or for `recover`. A leader steps down after such a pause. `recover` takes 18 s longer. One new method.

**Tests.** `tests/simulation/test_returning_majority.py`. Each row of the table has an expected failure: `only partitioned`, a whole group behind a partition, and the pause of 60 s.

**Since 0.6,** this is a limit: it needs a false statement in a grant, and ends in a [dispute](../disputes.md) at first contact. Its tests check that, and are no expected failures.
