# Survivors give up their copies while the new group has one

**Found by** a model testing the operator's tools on real processes.

**Symptom.** The founder of a recovered group was lost before the others had copied it. The next `recover` found no copy: 0 of 100,000 rows after 2 lost peers.

**Cause.** Survivors quarantined their copies as soon as the new record appeared, and no survey read a quarantine directory.

**Fix.** A survivor offers its last readable quarantined copy, and joins the owner of the keys that were restored from its group. At first only a peer without another copy did so; the random runs then showed a survivor that joined a neighbour during the second recovery, and so hid the last copy. Keeping survivors fenced until the group has more copies was rejected: the second of two survivors could then never rejoin.

**Cost.** A survey reads that copy from disk.

**Tests.** `test_survivors_restore_the_range_if_its_founder_is_lost_before_they_copy_it`.
