# 6.1: `cluster down --delete` deleted unrelated logs

- **Found by** a model testing the operator's tools.
- **Symptom.** A user's `logs/experiment.log` in `--data-dir` was gone.
- **Cause.** Logs were deleted by the pattern `*.log`.
- **Fix.** Only the logs that `cluster.json` names, and the launcher's two, are deleted. Refusing a directory that has `logs` was rejected, because a failed
  start leaves its logs there. `cluster.json` now goes last: an interrupted deletion could not be repeated.
- **Cost.** None.
- **Test.** `test_interrupted_deletion_can_be_repeated_and_keeps_foreign_logs`.
