# 10.53: a filter with many alternatives held the members' event loops

- **Found by** an independent tester's script.
- **Symptom.** 62 `words` alternatives on French descriptions of 13 KB stalled each asked member for 3 s.
- **Cause.** The work of testing up to 512 rows was added after the test, and never compared with the limit. Folding was not counted.
- **Fix.** `match_hits` charges each step before it runs, so the search moves to the worker thread, and can be cancelled between clauses. Folding a field once for all clauses was not built: the kernel releases the GIL, and a cache would be a second mechanism.
- **Test.** `test_search_in_a_handler_stops_before_it_exceeds_its_work`.
