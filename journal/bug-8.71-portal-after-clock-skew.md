# 8.71: one `clock_skew` blocked a source in the portal example

- **Found by** a model that tested the example on real processes. A regression of 2.13, never released.
- **Symptom.** After one write with a clock an hour ahead, the portal could not update or withdraw that source, although its clock was right again.
- **Cause.** It cancelled every failed write before the next, and a cancellation with the same key is refused too. It also reused the write's token, which may have expired.
- **Fix.** It takes `clock_skew` at the first attempt as a refusal, unless the response has a proxy's `Server` or `Via` header. It cancels with its current token, and skips a vector that no exchange accepts (8.48).
- **Limit.** A write with such a key whose outcome is really unknown, as behind a proxy (8.78), cannot be cancelled until the peers' clocks near the key. Later writes of it are refused explicitly.
- **Cost.** None.
- **Tests.** `tests/integration/test_portal_example.py`.
