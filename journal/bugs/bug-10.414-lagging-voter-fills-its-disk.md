# 10.414: a lagging voter filled its disk with the leader's log, although a new copy would have fitted

- **Found by** an independent tester's script. No data was lost.
- **Symptom.** A voter returns to a disk that other files have nearly filled, after its range has shrunk, while 2 other voters are down. It reported `disk_failed` every 20 s, and the range had no majority. Had it missed more, it would have discarded its copy and fetched a snapshot.
- **Cause.** Only a download checked the space, and could lead to a discard. Entries were appended without a check, and the checkpoint that would have freed them had no room.
- **Fix.** A follower that lacks an acknowledged entry takes missed entries only while they fit in the space that it last measured, less 2 MiB. Otherwise it needs a snapshot, under the unchanged rule for a discard (`is_copy_superseded`).
  If no snapshot would fit in place of its copy, it takes the entries as before. The tester's range accepted a deletion after 17 s.
- **Wrong guess.** Reacting to the first ENOSPC needs no estimate, but the replica reopens only once 2 MiB are free.
- **The fix's own bug,** which a second tester found. A failed download was now followed by a catch-up from the log, and only a later download reset its warning and `lacks_capacity`. The voter kept a false `slow_snapshot` fault,
  and left its group at its next lag. A member with a lease now cancels the download: `test_voter_that_caught_up_from_the_log_reports_no_lack_of_space_for_a_snapshot`.
- **Tests.** `test_needed_voter_with_a_full_disk_catches_up_with_a_range_that_has_shrunk`, and `FullDiskFuzzer`, which checks that 3 disks keep each acknowledged entry (1,200 seeds passed).
