# One partitioned voter lets a returning majority serve old data (open)

**Found by** a model testing the check for a missed recovery, on real processes.

**Symptom.** Voters A and B are down, and C runs but is partitioned from D and E, whose operator confirms `recover`. A and B restart beside C. A complete listing then has 100 of 200 descriptors.

**Cause.** A returning member accepts the fences of any member that has kept running, because a recovery tells every running peer. It tells only those that it can reach.

**Why it has no fix.** Run 1: D and E crash for good, and A and B restart while C runs. These three are a connected majority, and must serve. Run 2 is the symptom.
A, B and C get the same messages and clock readings in both. Distrusting a member that has had no leader for 5 s would refuse both runs: with 2 voters down,
any slow restart of a third would need `recover`. That was not built.

**Test.** The case `one partitioned` in `tests/simulation/test_returning_majority.py` is expected to fail.
