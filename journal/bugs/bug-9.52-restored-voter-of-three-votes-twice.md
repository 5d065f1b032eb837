# 9.52: a restored voter of 3 voted twice in one term

- **Found by** seed 950607 on 181e6cce, in which a resumed memory snapshot kept its id. A script then made replicas diverge in 6 of 6 seeds, and a write was acknowledged with 2 copies.
- **Cause.** A candidate adopts the second highest group clock of its quorum, so that one fast clock expires no id. In a quorum of 2 that is the lower one.
  So the group's clock went back to that of the snapshot, and the restored voter elected a second leader of a term. `formal/resumes.pml` has only 5 voters, and still does.
- **Fix.** If 2 of 3 voters' clocks differ by over 15 s, the candidate waits one heartbeat interval for the third. Without it, the higher clock counts, and the other id expires.
- **Rejected.** Waiting for the third voter without a limit leaves a group with a dead voter leaderless, with both ids valid. A jump of the term avoids the second leader, but still overwrites committed entries.
- **Cost.** With one of 3 voters silent, a monotonic clock that has gained 15 s expires the other's id. The group then has no leader until the third returns, or until `recover`.
- **Not sensitive.** The consensus fuzzer had snapshots only among 5 voters. A variant for 3 passed 390 seeds with the fix, but also 130 without it.
- **Tests.** `test_restored_voter_of_three_does_not_vote_twice_in_one_term`, `test_one_fast_clock_of_three_expires_no_id_if_all_answer_the_candidate`.
- **Expected to fail.** `test_bare_majority_with_a_fast_clock_elects_a_leader`.
