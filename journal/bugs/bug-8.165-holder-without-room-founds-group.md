# 8.165: `recover` told a peer without disk space to found a group

- **Found by** a model fixing [8.162](bug-8.162-member-without-room-blocks-recover.md), in the simulator. Never released.
- **Symptom.** A peer had quarantined its replica for lack of room for a second copy. The recovery failed with "cannot found a group", and with that peer's disk.
- **Cause.** The holder of the best copy founds the new group unless it is in a live one, which writes a second copy. `--max-disk` hid this, because it does not fail a write.
- **Fix.** A survey reply says whether no range fits the peer. An adjacent owner then imports its keys. On real processes, all 14,000 rows returned from a full tmpfs.
- **Limit.** If no other peer owns any keys, the holder still has to found the group, and needs the space.
- **Test.** That of 8.162.
- **Retest.** With `--max-disk` instead of a full tmpfs, the adjacent owner imported the keys: 14,000 of 14,000 rows.
