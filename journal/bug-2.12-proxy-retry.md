# 2.12: a proxy's retry hid an applied deletion

- **Found by** a model testing the clients.
- **Symptom.** nginx resent a DELETE to a second peer, and the client reported that peer's refusal.
- **Cause.** A refusal covers one copy of a request.
- **Fix.** The client sends a `Connection` value that HTTP proxies rewrite, as nginx and haproxy were seen to do, and the peer confirms if it arrived intact.
  Otherwise a refusal that depends on state counts only if a cancellation confirms it.
- **Not built.** Sending POST instead would not cover proxies that are set to resend it.
- **Remainder.** 401 and `forbidden` are trusted, although a token can expire between two copies.
- **Cost.** Behind a proxy, or with peers of 0.4.0, an outage gives `OutcomeUnknownError` instead of `UnavailableError`.
- **Tests.** `tests/unit/client/test_write_outcomes.py`.
