# 8.64: refused writes used up the quota while a range was down

- **Found by** a model testing trust.
- **Symptom.** After 10 refused attempts of one batch, a publisher without descriptors got 403 in a healthy range.
- **Cause.** Each attempt was charged, and only a count of all ranges corrected the sum.
- **Fix.** The entry peer refunds rows that were certainly not written. The keeper ignores a refund for a charge that a count has replaced, or it would free quota twice.
  A sum above the quota that no count confirms gets 429 instead of 403.
- **Cost.** Two new methods of protocol version 5, and a call for each request with refused rows. Peers of 0.4.0 neither send nor take refunds. Rows with an unknown outcome stay charged until the next count.
- **Tests.** `tests/simulation/test_quotas.py` and `tests/unit/http/test_publishers.py`.
