# 6.2: a failed `cluster up` deleted a running cluster's watermarks

- **Found by** a model testing the operator's tools.
- **Symptom.** Restarted peers of the first cluster no longer counted as voters.
- **Cause.** The cleanup unlinked watermarks by peer name, and both clusters had the same exchange and names.
- **Fix.** A watermark is deleted only under its lock. A stopped peer of the same name still loses it, and then starts as after a reboot, which is safe.
- **Cost.** None.
- **Test.** `test_failed_start_keeps_the_watermarks_of_a_running_cluster`.
