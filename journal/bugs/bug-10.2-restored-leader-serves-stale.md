# 10.2: a lagging voter of 3 confirmed a restored leader

- **Found by** an independent tester's script. The leader had replaced that voter after its snapshot.
- **Symptom.** From 7 s after the resume, both gave complete answers without acknowledged writes.
- **Cause.** A follower confirmed rounds whatever the clocks said, and one follower is a majority of 3. So the leader stayed, and after 7 s the follower set its clock back, which erased the evidence.
  The fast path and short appends compared no clocks at all.
- **Fix.** A follower that is over 15 s ahead confirms nothing, and the leader does not count it. Its clock goes back only [on a majority's word](../log-digests.md#setting-a-clock-back).
- **Cost.** With one of 3 voters dead, a fast clock now ends a leadership, and not only an election.
- **Tests.** `tests/unit/raft/core/test_group_clocks.py`, `test_restored_leader_of_three_gives_no_answer_beside_a_voter_that_it_had_replaced`.
