# 10.223: a batch of wide queries runs on after its timeout (open)

- **Found by** an independent tester's script, on real peers of 0.6.0. It still fails with the flow control of this release.
- **Symptom.** After 2 batches of 32 queries that read all 120,000 vectors had timed out, all filtered queries got 429 for 10 to 12 s.
- **Cause.** `TableView.search_next` checks `is_cancelled` only before a pass, and nothing calls `WideSearch.cancel`. The pass keeps the member's only thread for filters.
- **Fix.** None yet. A check of the view's cancellation between two reads of vectors passes the test.
- **Test.** `test_cancelled_view_ends_its_pass_over_wide_vectors`, an expected failure. It counts the vectors that are read.
