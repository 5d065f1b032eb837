# 10.151: a bad sector in one quarantined copy disabled `lost_writes` and the cleaner

**Found by** an independent tester's script, on real processes.

**How it showed.** A peer with such a copy raised no alert for another copy, and never freed the space that its range needed. On a leader, it hid the alerts of other peers.

**Cause.** One `DiskFailedError` ended the loop over all copies. It also failed the survey, by which the monitor and the cleaner of other peers ask for owners.

**Fix.** They read only logs (10.150), and handle an error for each copy. A log with a read error stays, raises `lost_writes`, and is read again at the next check.
Other callers than a recovery's own survey use `SURVEY_READABLE_COPIES`, which omits such a copy. A recovery still refuses, because that copy may be the best one. A leader of release 0.6 still fails the call.

**Test.** `test_copy_with_a_read_error_is_deleted_only_if_its_log_is_redundant`, `test_read_error_in_the_quarantine_of_a_leader_hides_no_alert`.
