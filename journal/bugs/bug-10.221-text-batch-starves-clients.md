# 10.221: one batch of texts blocks other clients' text queries (open)

- **Found by** an independent tester's script, on real peers of 0.6.0. It still fails with the flow control of this release.
- **Symptom.** During a batch of 600 abstracts, another client got 429 for 30 s.
- **Cause.** `TextEmbedder` has one thread with a FIFO queue, and `_search_batch` queues all texts of a batch in it.
- **Fix.** None yet. One queued text for each client passes the test.
- **Test.** `test_text_query_takes_turns_with_another_clients_batch`, an expected failure.
