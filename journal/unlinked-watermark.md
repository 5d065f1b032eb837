# A logout deleted the watermark

**Problem.** With its default `RemoveIPC=yes`, systemd-logind empties a user's files in `/dev/shm` at logout. A peer that was started by hand went on writing to the unlinked file.
Its next restart counted as a reboot, and a second process with the same credentials got the lock.

| Option | Assessment |
|---|---|
| Another default directory | `/run/user/UID` goes away at logout too, and `/run` needs root. |
| A timer that checks each second | It would add about one wake-up a second to an idle peer. |
| **Check the link count at each watermark write, at the 15 s check of the disk, and at a stop** | One `fstat` for each sync. |

If the file cannot be created, the peer goes on: another process would get a new id, like a clone on another host. If another process has taken the file, the peer drops its record,
and takes the path of a failed disk, which loads the replica again every 20 s. The error stays until that load, because some callers of the disk check ignore errors.

`formal/watermark.pml` has the unlink. It found no violation even without the rule for a taken file, at its small bounds, so that rule keeps one process per peer and host rather than safety.

**Tests.** `tests/unit/storage/test_watermark.py`, and `test_peers_keep_their_ids_after_their_watermarks_were_deleted` on real processes.
