# 10.87: a write with a short timeout asked no other URL after a 429

- **Found by** reading the fix of [10.84](bug-10.84-clients-fill-downlinks.md), before the release.
- **Cause.** A write waited for `Retry-After` before any retry, and failed if it had no time for that. But only the first URL's peer may be overloaded.
- **Fix.** Such a write tries the other URLs of its round at once, as in 0.6.0.
- **Test.** `test_write_without_time_for_retry_after_asks_another_url`.
