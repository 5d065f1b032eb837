# 10.224: costly wide queries delayed another client's cheap ones

- **Found by** an independent tester's script, on real peers of 0.6.0.
- **Symptom.** Beside 64 concurrent queries whose vectors were a million times too long, another client got 429 after 2 s. The first client got none.
- **Cause.** There was one FIFO queue, a pass returned no result until its slowest search had ended, and the request named no client.
- **Fix.** A search leaves its pass after 512 reads of vectors, and continues in [slices](../costly-requests.md). A client with several searches has passes of its own. The request names its client from protocol version 7 on.
- **Test.** `test_cheap_wide_query_does_not_wait_for_all_costly_ones`, `test_queued_queries_share_passes_up_to_a_limit`.
