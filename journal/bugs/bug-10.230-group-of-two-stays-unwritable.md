# 10.230: `recover --restore` could leave a range with 2 voters (partly open)

- **Found by** an independent tester's script, on 10 real peers. It depends on a race.
- **Symptom.** The command exited with 0, and left groups of 5, 2 and 3 voters in key order. The middle range refused every write for the 120 s of the observation. No row was lost.
- **Cause.** The plan founded 2 groups from 5 members if the best copy was not on their leader. A group of 2 cannot commit a handoff, and was the only neighbour of the group of 3. The group of 5 had no learner, and donates no voter.
- **Fix.** The plan founds at most one group for each replaced one. Its founder imports the other copies, as for a holder without space.
- **Remains.** Any recovery with 2 survivors leaves such a group if the ring has no learner, until a peer is added. A group of 5 could donate a voter, which was not tried.
- **Tests.** `test_a_restoration_of_some_keys_of_a_group_founds_one_group`, and the expected failure `test_group_of_two_gets_a_third_voter_from_its_neighbours`.
