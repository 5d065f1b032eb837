# 8.168: `leave` timed out without a cause

- **Found by** a model testing the fix of [5.9](bug-5.9-aborted-merge-blocks-registrations.md).
- **Symptom.** In a ring without a spare peer, a voter can leave only after a merge. If the neighbour had no room for it, `leave` said only that it had timed out.
- **Cause.** Only the leader's log had the refusal.
- **Fix.** The leader's reply to a leave request carries its last handoff error as a hint. A cancelled `leave` prints it, or that no leader answered.
  The command still waits, because a new peer or freed space lets it succeed.
- **Limit.** A leader or a leaving peer of 0.4.0 gives no handoff error.
- **Test.** `test_leaving_peer_learns_that_the_merge_lacks_room` in `tests/simulation/test_capacity.py`.
- **Retest.** Beside 0.4.0 peers, peers of either release left, and either release's command timed out cleanly without a leader.
