# 10.212: a false `lost_writes` alert after a recovery by 0.4.0 or earlier

- **Found by** an independent tester, on a ring that was upgraded after a recovery that had lost nothing. The advised `--restore` dropped 1,000 rows, and gained none.
- **Cause.** Those fences name no copies. That read as "restarted empty", so every survivor's copy seemed to have lost writes.
- **Fix.** The monitor ignores such fences. The copy is still never deleted, and `--restore` still accepts it.
- **Rejected.** Looking up the copy's last requests in the owner: its leader would replay its whole state for each start of each survivor, and has evicted those records long since.
- **Cost.** A real loss in such a recovery raises no alert either.
- **Test.** `test_a_recovery_by_release_0_4_raises_no_alert`.
