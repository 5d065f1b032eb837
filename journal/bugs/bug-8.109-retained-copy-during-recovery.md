# 8.109: `recover --allow-empty` ignored a copy that was retained during its wait

- **Found by** a model testing the wait for lost peers.
- **Symptom.** The only copy of a lost range was on a stopped member of another, live group. It returned 2 s after the fence. The range restarted empty, and the member then deleted its copy: 1,083 of 2,000 rows remained.
- **Cause.** The wait counted only fenced copies. [An earlier fix](bug-8.104-returning-copy-during-recovery.md) covers a member that its group has removed, as in that run. In the simulator, one that was still listed was missed too: it retains its copy only as it catches up, after its first reply.
- **Fix.** The recovery keeps surveying a returned peer until the wait ends.
- **Cost.** 2 calls a second to each returned peer, for up to 22 s.
- **Test.** `test_an_old_copy_that_returns_during_a_recovery_stops_it`.
- **On real processes,** a member without room for two copies started 6 s and 20 s into the command. Each run stopped, and its repetition restored all 14,000 rows.
