# A majority that returns after `recover` serves old data

**Found by** a model reading the documented limits, and shown on real processes.

**Symptom.** 3 of 5 voters restarted after `recover`, while the new group was paused. They elected a leader, returned a deleted descriptor, and acknowledged writes that were later quarantined.

**Cause.** A starting peer asked about fences for 1 s, and then served whether or not anyone had answered. A resumed peer did not ask.

**Fix.** A member that starts from its disk, or finds a timer over 5 s late, does not lead or answer quorum reads until a leader confirms it, it has the fences of all its voters,
or it has those of an *informed* peer: a member of any group that has passed this check and run since. A recovery tells every running peer, so an informed peer knows all fences.
Votes need no gate, because an informed candidate implies that there is no fence. `recover` accepts a group that cannot pass the check.

**What has no fix.** Run 1: voters D and E crash, and A, B and C must go on serving. Run 2: D and E are only cut off, and their operator confirms `recover`. A, B and C get the same messages
and clock readings in both, so they serve in run 2 as well. A pause that stops the clock is the same. Likewise, a group whose voters all return, and reach nobody else, sees what it would see if all other peers were down.

**Cost.** If every peer of the exchange was stopped or paused, and every group lacks a voter, the ranges wait for it or for `recover`. A leader steps down after such a pause. One new method.

**Tests.** `tests/simulation/test_returning_majority.py`. Its case `only partitioned` is expected to fail. So is `test_four_of_five_voters_serve_after_a_common_pause`, which shows the cost: 0.4.0 served there.
