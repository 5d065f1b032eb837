# 8.118: a write whose timeout was too short blamed the leader

- **Found by** a model testing the HTTP API.
- **Symptom.** On a healthy ring, 10,000 rows with `timeout_ms=20` got `unavailable`: "no leader was reached before the deadline".
- **Cause.** Decoding used up the timeout, so no attempt started. The message was the default for a write without a recorded failure.
- **Fix.** Without an attempt, the message names `timeout_ms` and the remedy. The code stays `unavailable`, from which clients know that nothing was written.
- **Cost.** None.
- **Test.** `test_timeout_before_the_first_attempt_is_named_as_the_cause`.
- **Tried again** by another model, on real peers: batches of 1 to 3,000 rows with timeouts of 1 to 50 ms, deletions and cancellations. No message said that no leader was reached, and none of 46,956 refused rows was stored.
