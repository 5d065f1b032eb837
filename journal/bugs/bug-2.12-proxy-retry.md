# 2.12: a proxy's retry hid an applied deletion

- **Found by** a model testing the clients.
- **Symptom.** nginx resent a DELETE to a second peer, and the client reported that peer's refusal.
- **Cause.** A refusal covers one copy of a request.
- **Fix.** The client sends a `Connection` value that HTTP proxies rewrite, as nginx and haproxy were seen to do, and the peer confirms if it arrived intact.
  Otherwise a refusal that depends on state counts only if a cancellation confirms it.
- **Not built.** Sending POST instead would not cover proxies that are set to resend it.
- **Second fix.** The first trusted `invalid_request`, `unauthenticated`, `forbidden` and `not_found`. But a token can end between two copies, one copy's upload can stall, one peer can lack
  `--behind-tls-proxy`, and the kept descriptor of a deletion by source can disappear. These now need the cancellation too; a 404 says if an earlier attempt was recorded.
  A 401 still counts if no peer can have accepted the token: it is malformed, of another exchange, or expired over 120 s and a timeout before the key.
- **Regression.** At first a direct client got `OutcomeUnknownError` for a revoked token too, because a peer confirmed a direct request only after authentication.
- **Rejected.** Letting an ended token cancel would give a definite answer, but also let a revoked token append log entries.
- **Cost.** Behind a proxy, or with peers of 0.4.0, an outage gives `OutcomeUnknownError` instead of `UnavailableError`.
  With peers of 0.4.0 so does an exceeded quota: they report neither a direct connection nor what a cancellation prevented.
  A revoked or just expired token gives it instead of `UnauthenticatedError`.
- **Tests.** `tests/unit/client/test_write_outcomes.py`, `tests/unit/client/test_resent_requests.py`.
