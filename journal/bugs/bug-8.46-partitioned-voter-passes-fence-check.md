# One partitioned voter lets a returning majority serve old data (a limit)

**Found by** a model testing the check for a missed recovery, on real processes.

**Symptom.** Voters A and B are down, and C runs but is partitioned from D and E, whose operator confirms `recover`. A and B restart beside C. A complete listing then has 100 of 200 descriptors.

**Cause.** A returning member accepts the fences of any member that has kept running, because a recovery tells every running peer. It tells only those that it can reach.

**Why it stays open.** Run 1: D and E lose power for good, and A and B restart while C runs. Run 2 is the symptom. A, B and C get the same messages and clock readings in both, so a rule serves in both or in neither.
Refusing both is possible: distrust a member that has had no leader for 15 s. Then, in a ring of one range, any 3 voters that are down for that long would need all 5, or `recover`, to serve again.
That is an ordinary outage, while run 2 needs an operator who declares a running peer lost, and [who can still lose writes](bug-1.11-returning-majority.md) by doing so. It was not built.

**Test.** The case `one partitioned` in `tests/simulation/test_returning_majority.py` is expected to fail.

**Since 0.6,** this is a limit: it needs a false statement in a grant, and ends in a [dispute](../disputes.md) at first contact. Its tests check that, and are no expected failures.
