# 10.231: a restart in a group of 3 exceeds `--max-peers` (open)

- **Found by** the review of the fix of [10.124](bug-10.124-peer-limit-exceeded.md).
- **Symptom.** In the simulator, an institution's only peer is down for 60 s. Its waiting peer is admitted, the first returns, and both stay under a limit of 1.
- **Cause.** A silent member of a group that cannot write does not count, or a lost one could never be replaced. Its return is not checked.
- **Fix.** None yet. Counting that member passes the test, but blocks the replacement of a lost voter. Check the limit at its return instead.
- **Test.** `test_restart_in_a_group_of_three_admits_no_peer_beyond_the_limit`, an expected failure.
