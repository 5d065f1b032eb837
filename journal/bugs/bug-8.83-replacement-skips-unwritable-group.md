# 8.83: a replacement peer skipped the group that could not write

- **Found by** a model testing recovery on real processes.
- **Symptom.** After `recover`, a new peer joined a group of 3 instead of the recovered group of 2, in 3 of about 18 starts. That range then refused writes until another peer came.
- **Cause.** Joiners chose at random, weighted by each group's distance from 5 members. The peer became a voter, and only learners move.
- **Fix.** A joiner always tries a group that has a majority but under 3 live members, the largest first.
- **Limit.** With several such groups, peers that start at the same moment can choose the same one. The other then needs a further peer.
- **Test.** `test_joiner_always_chooses_a_group_that_needs_it_for_writes`.
