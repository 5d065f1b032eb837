# 10.225: facets ignore `timeout_ms` (open)

- **Found by** an independent tester's script, on real peers of 0.6.0. It still fails with the flow control of this release.
- **Symptom.** Facets of 90,000 distinct values returned 200 after 9 s with `timeout_ms=3000`. The count also went on after its client had left.
- **Cause.** `encode_facets` has no deadline, and pauses for other queries after each 500 values.
- **Fix.** None yet. A timeout around the count passes the test.
- **Test.** `test_count_of_facets_ends_at_the_timeout`, an expected failure in virtual time.
