# 10.233: a request that fits gets 413 during a merge (open)

- **Found by** the review of the [memory budget](../memory-budget.md).
- **Symptom.** A request near a peer's limit gets 413, and succeeds later. A client takes 413 for permanent.
- **Cause.** The largest request follows the memory that is free now. A merge uses the range's reserve, and the budget subtracts that reserve again.
- **Fix.** None yet. Refuse with 429 whatever the budget of an idle peer could hold.
- **Test.** `test_request_that_fits_is_not_too_large_during_a_merge`, an expected failure. It passes without the merge's allocation.
