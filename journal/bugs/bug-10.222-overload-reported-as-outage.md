# 10.222: an overloaded range was reported as unreachable

- **Found by** an independent tester's script, on real peers of 0.6.0.
- **Symptom.** Under an overload by queries of 8 KB rows, 45 to 90% of the answers were partial or 503, without `Retry-After`.
- **Cause.** A read of payloads got the call's whole timeout, so its refusal arrived too late. The event loop also allocated each reply of 8 MB, and decoded it again for `fields`, before any limit applied.
- **Fix.** Such a read gets three quarters of the remaining time. A reply over 512 KiB is built in a thread, in [slices](../costly-requests.md). On a host without spare CPU, 1 to 5% of the refusals were still late. So silence also counts as a refusal if that range has refused another read in the last 3 s, which left none of 2,680 in 4 runs.
- **Test.** `test_query_that_waits_for_the_disk_is_refused_as_an_overload`, `test_silence_of_a_range_that_has_just_refused_a_read_is_an_overload`, `test_queries_beyond_the_limits_of_a_handler_stay_exact`.
