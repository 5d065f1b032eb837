# 10.102: a slow joiner exhausted each leader's memory in turn

- **Found by** an independent tester's script: each leader grew by 13 MiB a second until it exceeded its limit and handed over.
- **Cause.** A leader retained up to 512 MiB of entries for any reachable member, whatever its own limit.
- **Fix.** It retains a quarter of [its budget](../memory-budget.md), and its disk serves the rest.
- **Test.** `test_leader_retains_only_its_share_for_a_slow_member`.
