# 10.154: a diverged copy without a later write advised a harmful `--restore`

**Found by** an independent tester's script, on real processes.

**How it showed.** Rolled-back voters led without a write, and quarantined their copies. `recover` rightly kept the holders' log without `--keep`. Those voters then raised `lost_writes`, and `--restore` would have dropped acknowledged writes.

**Cause.** A diverged copy counted as lost unless a source had exactly its position. These were ahead only by empty entries.

**Fix.** The monitor and `--restore` apply the plan's own test, `has_all_commands`. For that, a `Restoration` records the issue time of its log's last write. Without that time, the alert stays.

**Rejected.** Positions alone: a resumed leader reuses those of its term. Asking the owner for the copy's requests: after a recovery, they all count as expired.

**Test.** `test_diverged_copy_raises_an_alert_only_for_a_write`, `test_absent_diverged_copy_with_a_write_raises_an_alert`.
