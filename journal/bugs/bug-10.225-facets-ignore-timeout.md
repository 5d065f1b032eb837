# 10.225: facets ignored `timeout_ms`

- **Found by** an independent tester's script, on real peers of 0.6.0.
- **Symptom.** Facets of 90,000 distinct values returned 200 after 9 s with `timeout_ms=3000`. The count also went on after its client had left.
- **Cause.** `encode_facets` had no deadline. It also sorted and encoded all values of a field in one slice.
- **Fix.** The count ends with 429 at the deadline. It gets at least 250 ms, because a search with an unreachable range ends only then. Sorting and encoding are in slices too.
- **Test.** `test_count_of_facets_ends_at_the_timeout`.
