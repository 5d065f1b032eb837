# 9.55: a range splits and merges again about every 40 s

- **Found by** seed 1001042 on 93a9de11: 28 unequal workers in 4 regions, of which some avoid voting. No checker reported a loss or a wrong answer.
- **Symptom.** One range split, and its new group merged back 5 to 25 s later, until the run ended after 3,000 s. Each cycle copied about 900 rows twice.
- **Cause.** A regrouping merge assumes that the freed learners allow a better split, and nothing remembers that they did not.
  1. Range 0 has 5 large voters. Its learners, mostly small, include only 4 credentials that are willing to vote.
  2. The ring needs a fourth range. So the split gives one large voter to the new group, and promotes a small learner in its stead.
  3. `plan_regrouping` finds no learner for the exchange that would undo this, and proposes `ReleaseMembers`, which merges the two groups.
  4. The large voters are promoted again, the ring lacks a range, and range 0 gathers the same kind of learners.
- **Fix.** A leader proposes that merge only once it has seen the ring's rows grow by 10%. The merge ends its group, so the merges end when the growth does.
- **Rejected, by reasoning.** Predicting the next split, which depends on credentials, the spread and the learners that arrive. Remembering the attempt in a leader, whose group the merge dissolves.
- **Cost.** A ring that does not grow regroups only with learners. One that grows may repeat a useless merge for each 10%.
- **Test.** `test_regrouping_merge_is_not_repeated`. Seed 1001042 fails on 0.6.0, and passes.
