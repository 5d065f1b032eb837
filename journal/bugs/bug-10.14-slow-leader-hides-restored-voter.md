# 10.14: a leader's slow clock hid a memory snapshot

- **Found by** an independent tester's script. The leader ran 40% slow, and three correct clocks then measured a snapshot of 20 s as 12 s old.
- **Cause.** A follower that was ahead was set back once a majority confirmed a round. Those that were ahead confirmed it themselves.
- **Fix.** The leader advances to [the majority's time](../majority-clock.md), and sets no clock back further than that.
- **Tests.** `test_slow_leader_does_not_hide_a_restored_voter`, `test_hidden_snapshots.py`.
