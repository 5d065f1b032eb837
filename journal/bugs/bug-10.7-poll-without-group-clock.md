# 10.7: a member without a group clock counted a restored voter in its polls

- **Found by** an independent tester's script, which reboots a learner beside one restored and two lagging voters.
- **Symptom.** Complete answers lacked an acknowledged write, for up to 18 s.
- **Cause.** A poll compared each voter's clock only with the member's own. A new id has none, and that matched everything.
- **Fix.** A poll also drops each voter that is over 15 s behind another.
- **Tests.** `test_member_without_a_group_clock_counts_no_voter_that_is_far_behind`, `WITHOUT_POLL_COMPARISON` in `formal/resumes.pml`.
