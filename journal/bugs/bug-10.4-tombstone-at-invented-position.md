# 10.4: a rolled-back leader refused the only intact log for good

- **Found by** the script of [10.3](bug-10.3-restored-majority-keeps-ids.md), in 2 trials, and reproduced on the consensus core.
- **Symptom.** All five peers ran, and the range had no leader.
- **Cause.** A leader of term 5 heard of index 6, which it lacked, and kept a tombstone at (5, 6). But that entry was of term 4, and no log ever reached (5, 6). A recovery election needs every peer's vote.
- **Fix.** The tombstone has the position of the follower's required entry. A follower of 0.6.0 reports none, so its case is unchanged.
- **Test.** `test_rolled_back_leader_of_a_later_term_votes_for_the_log_that_ended_it`.
