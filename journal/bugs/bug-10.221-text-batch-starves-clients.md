# 10.221: one batch of texts blocked other clients' text queries

- **Found by** an independent tester's script, on real peers of 0.6.0.
- **Symptom.** During a batch of 600 abstracts, another client got 429 for 30 s.
- **Cause.** `TextEmbedder` had one thread with a FIFO queue, which took all texts of a batch.
- **Fix.** Each text is one turn of a [scheduler](../costly-requests.md), so another request waits for one text.
- **Test.** `test_text_query_takes_turns_with_another_clients_batch`.
