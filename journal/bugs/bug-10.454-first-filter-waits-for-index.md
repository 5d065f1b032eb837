# 10.454: a busy range's first selective filter gets 429 (open)

- **Found by** an earlier release's list of known issues.
- **Symptom.** On 500,000 realistic rows that plain queries had kept busy, the first filter for 18 rows got 429 until the index was built. With the client's retries it took 5.2 s, and 3.9 s before searches ran in slices (one run each, on a shared machine). Plain queries beside it took at most 16 ms.
- **Cause.** A large index is built only while the range is quiet, or after a filter. Testing every payload takes longer than the default timeout.
- **Fix.** None yet. The build now starts at the first costly filter instead of the next periodic check, and never holds the thread of other clients' filters. Building in every busy range would cost each member seconds of CPU after every large merge, also where nobody filters. A scan in file order may be fast enough, and was not tried.
- **Test.** `test_first_selective_filter_of_a_busy_range_does_not_test_every_row`, an expected failure.
