# 10.11: one voter's stopped clock hid another's memory snapshot

- **Found by** an independent tester's script. Of the three running voters, one was restored, one had been paused with its clocks, and one had the right time.
- **Symptom.** They elected a leader, and answered without acknowledged writes. When the holders returned, the range [stayed down](bug-10.12-recovery-election-blocks-recover.md).
- **Cause.** Among more than 3 voters, an id expired only on the word of two clocks. The fix of 9.52 had made an exception for a count, where a rule was missing.
- **Fix.** A clock that is ahead counts, unless a majority without it agrees (`rules.is_clock_outvoted`). That holds in a pre-vote and for a leader, in groups of any size. It also exposes two restored voters beside one lagging voter, which was a stated limit.
- **Cost.** The outage of 9.52 now applies to any bare majority: with 2 of 5 voters dead, one clock that has gained 15 s leaves no leader until they return, or until `recover`. Those three see what they would see in this bug.
- **Tests.** `test_stopped_clock_does_not_hide_a_restored_voter`, `test_one_lagging_voter_exposes_two_restored_ones`, and both models.
