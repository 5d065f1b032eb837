# 9.51: a learner moved between two groups for ever

- **Found by** seed 950613 on d5209a19: 14 peers in 4 regions. Only seeds with unequal peers check that a ring stops changing.
- **Symptom.** A learner changed its group, and copied a range, every 7 s.
- **Cause.** One rule moved it to be a group's reader on a second host of its region. That group then had 3 members there and the other had 1, so the rule that evens out regions moved it back.
- **Wrong guess.** The log was full of demotions for `capacity` and `spread`. Those were only the effect of each arrival.
- **Fix.** Both rules name the learners that may move, and a move for a region must not worsen the spread.
- **Measured.** In the ring model, with 10 to 22 unequal peers and random hosts, regions and institutions, 6 of 160 rings never settled, 5 of them for this cause.
  Afterwards 5 of 500 took over 300 s; with capacities that are only published, as in the simulator, 0 of 500 did.
- **A second cause.** Learners with 90% of a group's capacity were sent to a range that had outgrown its smallest voter, and returned every 20 to 70 s. A learner must now hold the range's own rows.
  For a repair or a split, it suffices to be as large as 3 of its voters, because published capacities are too low by 9% or more. Voters that were exchanged for ever are [10.490](bug-10.490-learner-changes-spread-of-voters.md).
- **Tests.** `test_region_move_does_not_undo_a_move_for_the_spread`; `test_learner_is_not_sent_repeatedly_to_a_range_that_it_cannot_hold`.
