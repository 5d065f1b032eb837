# 10.234: the log of a member with a slow disk exceeds its memory budget

- **Found by** the review of the [memory budget](../memory-budget.md).
- **Symptom.** In the simulator, a follower with a hanging disk holds 15 MB of entries under a budget of 8 MiB. No shortage was shown on real peers.
- **Cause.** Constants bounded the unsynced entries: 64 MiB on a follower, and 256 MiB on a leader.
- **Fix.** The bound is the budget's share for replication, 8 to 128 MiB. A follower states what is left of it in each status. A leader beyond it stops committing, so every proposer's window closes. It steps down only if its disk write has also taken 2.5 s: with a small budget, one slow sync would otherwise cause an election.
- **Wrong guess.** That the follower only has to state its limit. The leader counts only the entries that it still has in memory, so it never saw a limit above its own retention reached. The old 64 MiB had the same gap.
- **Cost.** A leader whose disk is slower than the majority's bounds a load once it is that far behind, until it hands over for `slow_disk`. Before, it stepped down at 256 MiB. A leader of 0.6.0 ignores the follower's limit.
- **Tests.** `test_follower_with_a_hanging_disk_keeps_its_log_within_the_budget`, and the same for a leader.
