# 10.230: `recover --restore` can leave a range with 2 voters (open)

- **Found by** an independent tester's script, on 10 real peers. It depends on a race.
- **Symptom.** The command exited with 0, and left groups of 5, 2 and 3 voters in key order. The middle range refused every write for the 120 s of the observation. No row was lost.
- **Cause.** The plan founds 2 groups from 5 members if the best copy is not on their leader. A group of 2 cannot commit a handoff, and is the only neighbour of the group of 3. The group of 5 has no learner, and donates no voter.
- **Fix.** None yet. Found one group for each replaced one, or let a group of 4 or 5 donate a voter to one with under 3.
- **Test.** `test_group_of_two_gets_a_third_voter_from_its_neighbours`, an expected failure. It starts from those groups, so a fix of the plan alone needs another test. The order 5, 3, 2 passes.
