# 8.169: a peer that could load its replica from a full disk exited

- **Found by** a model testing [the fix of 8.104](bug-8.104-returning-copy-during-recovery.md) on real processes.
- **Symptom.** A peer started on a full tmpfs, loaded its replica, and exited with "No space left on device". `recover` counts a peer that has exited as lost.
- **Cause.** Each start wrote a new name for the control socket. Only a peer whose load failed, as after a crash with a write-ahead log, waited for space.
- **Fix.** On a full disk, the peer keeps the last name. Of 3 such peers, one served and 2 waited, and `recover` refused until they had space.
- **Cost.** Another local user who saw that name can bind it first, and the peer then exits as before.
- **Test.** `test_server_restarts_on_a_full_disk`.
- **Retest.** Without free inodes, a killed peer started and ran `recover`, but a stopped one exited: [8.184](bug-8.184-full-inodes-exit.md).
