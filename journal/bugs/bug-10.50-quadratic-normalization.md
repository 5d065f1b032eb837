# 10.50: a `words` filter or a stored text of combining marks stalled peers

- **Found by** an independent tester's scripts.
- **Symptom.** One anonymous batch blocked a peer for 43 s, and four took a range down. 600 stored descriptors did so without a query.
- **Cause.** `unicodedata.normalize` orders marks by insertion sort, with the GIL. A filter's size was checked after it was compiled, and a refused filter did not count in its batch's limit.
- **Fix.** A [kernel](../word-rule.md) folds in linear time, without the GIL. The size is checked first, and refused filters count.
- **Tests.** `test_no_text_reaches_the_quadratic_normalization`, `test_refused_filters_count_in_the_limit_of_their_batch`.
