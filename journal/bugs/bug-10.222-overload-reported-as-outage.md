# 10.222: an overloaded range is reported as unreachable (open)

- **Found by** an independent tester's script, on real peers of 0.6.0. It still fails with the flow control of this release.
- **Symptom.** Under an overload by queries of 8 KB rows, 45 to 90% of the answers were partial or 503, without `Retry-After`.
- **Cause.** `load_from_disk` gets the whole timeout of the call, so its `overloaded` arrives after the coordinator's deadline.
- **Fix.** None yet. Applying `TIMEOUT_SHARE` passes the test, and left 0.2 to 0.4% such answers on real peers. With rows of 2 KB, 3 to 4% remained, so there is a second, unknown cause.
- **Test.** `test_query_that_waits_for_the_disk_is_refused_as_an_overload`, an expected failure. It shows only the first cause.
