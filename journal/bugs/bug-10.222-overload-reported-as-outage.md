# 10.222: an overloaded range was reported as unreachable

- **Found by** an independent tester's script, on real peers of 0.6.0.
- **Symptom.** Under an overload by queries of 8 KB rows, 45 to 90% of the answers were partial or 503, without `Retry-After`.
- **Cause.** A read of payloads got the call's whole timeout, so its refusal arrived too late. The event loop also allocated each reply of 8 MB, and decoded it again for `fields`, before any limit applied.
- **Fix.** Such a read gets three quarters of the remaining time. A reply over 512 KiB is built in a thread, in [slices](../costly-requests.md). A member whose loop stalls for the last quarter of a call's timeout can still seem unreachable.
- **Test.** `test_query_that_waits_for_the_disk_is_refused_as_an_overload`, `test_queries_beyond_the_limits_of_a_handler_stay_exact`.
