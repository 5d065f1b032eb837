# 8.89: a batch with a large k timed out among duplicate vectors

- **Found by** a model testing the fix of 6.9.
- **Symptom.** With 13,000 duplicates, 9 of 30 queries with `k=1000` were complete after 2 s. Without duplicates, all took 0.4 s.
- **Cause.** The selection kernel's insertion sort compared a row's key with that of each tied hit after it.
- **Fix.** A binary search finds the position. The batch takes 0.4 s.
- **Cost.** None known.
- **Test.** `test_tied_row_is_not_compared_with_every_hit`.
- **Retested.** Among 60,000 duplicates of 3 vectors, with and without a filter, 30 queries with `k=1000` took at most 0.54 s, and each equalled the single query's answer.
