# 8.2: one empty disk elected a learner of a recovered group

- **Found by** a model testing replication.
- **Symptom.** A learner crashed while a recovered group had one voter. The group grew to 5, and that voter lost its disk. While the others were paused, the two elected
  the learner, whose complete answers had 100 of 200 rows.
- **Cause.** As in [1.1](bug-1.1-replaced-voter-elected.md): 2 electors without a copy were allowed even if there was only 1 slot.
- **Fix.** The same rule, which is stated on majorities and so holds for any number of slots. `formal/evidence.pml` starts with 1 to 5.
- **Cost.** If the only voter of a group loses its disk, its learners need another `recover`.
- **Test.** `test_learner_of_a_single_voter_is_not_elected_by_its_empty_disk`.
