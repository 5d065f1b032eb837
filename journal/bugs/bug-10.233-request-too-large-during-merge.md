# 10.233: a request that fits gets 413 during a merge

- **Found by** the review of the [memory budget](../memory-budget.md).
- **Symptom.** A request near a peer's limit gets 413, and succeeds later. A client takes 413 for permanent.
- **Cause.** The largest request follows the memory that is free now. A merge uses the range's reserve, and the budget subtracts that reserve again.
- **Fix.** The compactor tells the budget while a job runs. The limit for 413 then falls by no memory that the reserve could explain, and a request between the two limits gets 429.
- **Rejected.** Without that signal, a budget cannot tell a merge from a lasting shortage, and would answer 429 for ever.
- **Tests.** `test_request_that_fits_is_not_too_large_during_a_merge` and `test_disk_error_postpones_a_merge`. It was not run on real processes.
