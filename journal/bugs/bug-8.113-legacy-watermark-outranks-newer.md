# 8.113: an old watermark of 0.3.0 made an outdated directory trusted

- **Found by** a model testing the fix of 5.20, which caused it.
- **Symptom.** 5 peers of 0.3.0 were upgraded on copies of their directories, and took 50 writes. Restarted on the originals without a reboot, they served a listing without those writes. 0.4.0 stayed unavailable.
- **Cause.** The watermark of 0.3.0 is named after the directory, so a start on the copy did not delete it, and it took precedence over the peer's own.
- **Fix.** It is ignored if the peer's own watermark was modified later.
- **Cost and limits.** The comparison uses modification times, which a backward step of the clock between the two writes can reverse.
- **Second fix.** Each start deletes the watermarks of 0.3.0 that have its replica's identity, whichever directory they are named after. That needs no clock.
  3 real peers were upgraded on copies, their watermarks were backdated by an hour, and they restarted on the originals. Before, they listed 100 of 120 rows. Now they stay unavailable, and list all 120 once one runs on its copy.
  Cost: each start lists `/dev/shm`. A return to 0.3.0 on the originals finds no watermark, as after an upgrade in place.
- **Open.** If only 0.4.0 ran on the copies, it left the old watermark, and modification times still decide. `test_older_legacy_watermark_is_ignored_after_a_backward_clock_step` is expected to fail.
- **Failed attempt.** Always preferring the peer's own watermark needs no clock, but restores [5.20](bug-5.20-upgrade-after-rollback.md): its test gets no leader.
  In both runs the peer finds a directory that matches its watermark of 0.3.0, and an own watermark that is ahead. Their contents do not show whether 0.3.0 or 0.4.0 ran last.
- **Tests.** `test_legacy_watermark_counts_only_if_it_is_the_newer_one`, `test_start_on_a_copy_deletes_the_legacy_watermark_of_the_original`.
- **Tried again** by another model, on real peers: 3 peers of 0.3.0 were upgraded on copies and killed. They stayed unavailable through two starts on the originals, and listed every write once one ran on its copy.
  A third model upgraded them one at a time, with a directory, a FIFO, a dangling link and damaged files under watermark names. Each start deleted only its own watermark, and the result was the same.
- **Closed** in 0.6, which reads no watermark of 0.3.0. A directory of that release, known by its format value, always gets a new id, and its group elects by itself once all voters run.
  That gives up [5.20](bug-5.20-upgrade-after-rollback.md): an upgrade after a return to 0.3.0, without a reboot, now waits for `recover`. The two runs could not be told apart, so the safe outcome wins.
  Test: `test_original_directory_of_release_0_3_is_outdated_by_its_upgraded_copy`.
