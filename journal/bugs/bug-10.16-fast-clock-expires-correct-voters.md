# 10.16: one fast clock expired the ids of a bare majority

- **Found by** an independent tester's script. One voter was dead, and another restarted. With 4 of 5 running again, the range had no leader until `recover`.
- **Cause.** Since [10.11](bug-10.11-stopped-clock-hides-restored-voter.md), one clock expired any number of ids. New ids have no clock, so they could never outvote it.
- **Fix.** A candidate that would expire several ids on the word of one clock waits for another voter. The members report that dispute to `recover`, whose confirmation advances their clocks.
- **Tests.** `test_one_returning_voter_ends_the_outage_of_a_bare_majority_with_a_fast_clock`, `test_recover_ends_the_outage_of_a_bare_majority_with_a_fast_clock`.
