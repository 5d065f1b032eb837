# 10.414: a lagging voter fills its disk with the leader's log, although a new copy would fit (open)

- **Found by** an independent tester's script. No data is lost.
- **Symptom.** A voter returns to a disk that other files have nearly filled, after its range has shrunk, while 2 other voters are down. It reports `disk_failed` every 20 s, and the range has no majority. Had it missed more, it would have discarded its copy and fetched a snapshot.
- **Cause.** Only a download checks the space, and can lead to a discard. Entries are appended without a check, and the checkpoint that would free them has no room.
- **Not tried.** A follower that lacks an acknowledged entry, and has no room for it, could ask for a snapshot. That adds a second cause for discarding a copy, on a stale measurement of the space, and needs a model first. It helps only if the range has shrunk.
- **Test.** `test_needed_voter_with_a_full_disk_catches_up_with_a_range_that_has_shrunk`, whose case with the log is expected to fail.
