# 8.57: peers stay closed for a rival fork whose voters of 0.4.0 keep serving

- **Found by** a model testing forks on real processes of both releases.
- **Symptom.** After [8.53](bug-8.53-upgraded-fork-ignores-older-voters.md), 1 of the 4 current voters was upgraded. It and the 3 founders closed their copies, and asked for `recover --keep`.
  That command answered "nothing to recover: every range has a leader" (2 of 2 runs). The 3 voters of 0.4.0 served all rows.
  The closed peers rejoined on empty directories. With all 4 voters upgraded, `recover --keep` restored all 7 peers.
- **Cause.** [Rival forks](bug-1.2-old-disks-win-fork.md) rely on both sides closing, but 0.4.0 does not. `_find_rival` in `membership/lifecycle.py` keeps a copy closed until a fence covers it,
  and `recover` fences no group that has a leader.
- **Fix.** The survey takes no group for live while one of its members is closed for a rival. `recover` then asks for `--keep`, and its fence stops the peers of 0.4.0 too.
- **Failed first.** On real processes the best log was the leader's, whose report still made the group count as live. The simulated leader had happened to rank lower.
- **Rejected.** Letting the closed peers rejoin the side that still serves: the release would decide which writes are lost.
- **Cost.** The serving side stops during the recovery. If it takes a write between the survey and the fence, the command has to be repeated.
- **Test.** `test_closed_rivals_rejoin_a_live_group_of_the_previous_release`, which imitates 0.4.0's rule on the older peers.
