# An upgrade after a rollback left no leader

**Found by** a model testing the operator's tools: upgrade, return to 0.3.0 on copied directories, and upgrade again without a reboot.

**Cause.** The first upgrade's watermark was preferred to the later one of 0.3.0, so all 5 directories counted as old disks.

**Fix.** Each start deletes a matching legacy watermark, so one that exists is newer, and takes precedence.

**Test.** `test_watermark_of_an_upgrade_that_was_rolled_back_is_ignored`.
