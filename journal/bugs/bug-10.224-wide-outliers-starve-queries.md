# 10.224: costly wide queries delay another client's cheap ones (open)

- **Found by** an independent tester's script, on real peers of 0.6.0. It still fails with the flow control of this release.
- **Symptom.** Beside 64 concurrent queries whose vectors were a million times too long, another client got 429 after 2 s. The first client got none.
- **Cause.** `WideSearchService` has one FIFO queue, and a pass returns no result until its slowest search ends. A far query reads every vector, but is admitted as a cheap one. `SearchRequest` names no client.
- **Fix.** None yet. Limit a search's work in a shared pass, and let clients take turns with the costly ones.
- **Test.** `test_cheap_wide_query_does_not_wait_for_all_costly_ones`, an expected failure. It counts the vectors that are read before the cheap query's reply.
