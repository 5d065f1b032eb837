# 10.143: a corrupt copy kept its peer from copying the range again

- **Found by** an independent tester's script: one flipped bit on a stopped peer of 3.
- **Symptom.** Every write failed until an operator removed the copy.
- **Cause.** An unreadable copy was deleted only after a commit on 3 disks, and the third disk had no room until then.
- **Fix.** A peer that lacks space also accepts, for each range, a confirmed leader and 2 peers with its acknowledged log. Fewer copies are unreadable now: one with damaged payloads, records or indexes counts in a recovery as a running member's does.
- **Tests.** `test_corrupt_copy_is_deleted_only_in_a_healthy_ring`, `test_quarantined_copies_with_damaged_payloads_restore_every_row`.
