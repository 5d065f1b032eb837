# 8.71: one `clock_skew` blocked a source in the portal example

- **Found by** a model that tested the example on real processes. A regression of 2.13, never released.
- **Symptom.** After one write with a clock an hour ahead, the portal could not update or withdraw that source, although its clock was right again.
- **Cause.** It cancelled every failed write before the next, and a cancellation with the same key is refused too. It also reused the write's token, which may have expired.
- **Fix.** It takes `clock_skew` at the first attempt as a refusal, if the peer confirms a direct connection. It cancels with its current token, and skips a vector that no exchange accepts (8.48).
- **Limit.** A write with such a key whose outcome is really unknown, as behind a proxy (8.78), cannot be cancelled until the peers' clocks near the key. Later writes of it are refused explicitly.
  The wait is needed: peers accept a held copy from the same moment as its cancellation, and they order writes by arrival. Without the wait, a key that was 65 s ahead
  lost a later publication behind HAProxy. A larger offset only needs a longer delay, and no client knows a bound on that. A peer of 0.4.0 confirms nothing, so it counts as a proxy.
- **Cost.** None.
- **Tests.** `tests/integration/test_portal_example.py`.
