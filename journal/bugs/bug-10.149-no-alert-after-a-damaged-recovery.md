# 10.149: after a recovery from a damaged copy, intact copies raised no alert, and were deleted

- **Found by** an independent tester's script, before any release had the bug. The fix of 10.201 caused it.
- **Symptom.** The only survivor lost the rows of one block, as granted. Four intact copies returned. `--restore` found nothing, and full disks deleted all four as redundant.
- **Cause.** The rows were deleted outside the log, but the fence named the whole log as restored.
- **Fix.** Before the fence, the holder tries its repair. If rows stay missing, the fence names no log for those keys, which release 0.6 also reads as lossy. It states their number, and no takeover or export deletes more. It also lists the peers that lack those rows, whose copies are compared with the whole log as before.
- **Fix 2.** An absent copy that never had the rows alerted too. The fence now lists up to 64 lost keys, and the monitor of such a copy looks them up once.
- **Rejected.** Marking every damaged copy as lossy: a survivor that had supplied the rows, or that lagged, would advise reverting the range. Registering the rows again from a returned copy: a later deletion of one leaves no trace to check.
- **Limits.** `--restore` reverts the whole range for those few rows. A copy of an earlier generation is kept, but raises no alert. If a replay omits logged rows, every other survivor alerts. Above 64 lost rows, so does an absent copy that never had them.
- **Tests.** `test_returning_copy_that_never_had_the_deleted_rows_raises_no_alert`, `test_returning_copies_with_the_deleted_rows_alert_stay_and_can_be_restored`, `test_takeover_deletes_no_row_that_a_peer_had_when_the_fence_was_built`.
- **Expected to fail.** `test_returning_copy_that_never_had_the_deleted_rows_raises_no_alert` with over 64 lost rows.
