# 10.15: a delayed message hid a memory snapshot

- **Found by** an independent tester's script. A restored voter read a vote request 4 s late, found itself only 13 s behind, and voted. No clock was faulty.
- **Cause.** Only the receiver of a request compared the clocks, and a delay makes that side seem less behind. It then adopted the time, so two such steps hid the age for good. Appends and pre-votes had the same mistake.
- **Fix.** The candidate checks each vote, and the leader each status and ack. A clock [goes forward](../majority-clock.md#going-forward) only after such a check.
- **Tests.** `test_delayed_append_does_not_hide_a_restored_voter`, `test_delayed_election_messages_do_not_hide_a_restored_voter`, `test_leader_counts_no_reply_from_a_clock_that_is_far_behind`, `test_hidden_snapshots.py`.
