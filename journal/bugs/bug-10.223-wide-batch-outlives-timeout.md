# 10.223: a batch of wide queries ran on after its timeout

- **Found by** an independent tester's script, on real peers of 0.6.0.
- **Symptom.** After 2 batches of 32 queries that read all 120,000 vectors had timed out, all filtered queries got 429 for 10 to 12 s.
- **Cause.** A flag cancelled a view, and a pass over wide vectors never read it. Nor did the build of a field index.
- **Fix.** A search runs in [slices](../costly-requests.md), and only while its request awaits it. The flag is deleted.
- **Test.** `test_batch_of_wide_queries_reads_no_vector_after_its_timeout`.
