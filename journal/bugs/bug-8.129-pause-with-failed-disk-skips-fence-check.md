# 8.129: a pause with a failed disk skipped the fence check

- **Found by** a model reviewing the code.
- **Symptom.** The disks of 3 of 5 voters failed, and those peers were then paused during a `recover`. When they reopened their replicas, they reported acknowledged descriptors as absent until they learned of the fence. On real peers, with the others 5 s late, they also lost 54 and 64 acknowledged writes in two runs, and none in one run with the fix.
- **Cause.** Only the timer of an open log detects a pause, and a peer with a failed disk has no open log.
- **Fix.** A replica that is reopened after a disk failure passes the fence check, as after a restart.
- **Cost.** If the disks of all running peers fail together and a voter of a range is down, that range waits for the voter or for `recover`, as it does after a restart of them all.
- **Test.** `test_a_majority_that_was_paused_while_its_disks_had_failed_is_checked`.
- **Tried again** by another model, on real peers: the disks of 2, 3 and all 5 voters failed under load, and one of them was then paused for 17 s. No acknowledged write was missing, and every peer listed again within 7 s of the resume.
