# 8.70: a proxy that forwards `Connection` passed for a direct connection

- **Found by** a model that tested the fix of 2.12 behind nginx.
- **Symptom.** With `proxy_set_header Connection $http_connection`, `Client.delete` reported "nothing was written" for applied deletions.
- **Cause.** An intact `Connection` header was the only evidence that no proxy had sent another copy.
- **Fix.** A peer does not confirm a request with `Forwarded`, `Via`, `X-Forwarded-*` or `X-Real-IP`, or if it runs with `--behind-tls-proxy`.
  The client ignores a confirmation in a response with `Server` or `Via`, which no peer sends. nginx adds `Server` by default.
- **Limit.** A proxy that resends requests and leaves none of these signs is detected only by that option. An expected failure shows it.
- **Indistinguishable runs.** In one, a direct client sends a write with a revoked token. In the other, such a proxy holds one copy for a peer that lacks the revocation, and passes another on.
  The client and the refusing peer exchange the same bytes in both, and a revoked token cannot cancel. So the client can be right in the second run only by reporting an unknown outcome in the first.
- **Failed fix.** The client trusted no confirmation, and cancelled after every refusal that depends on state. On 3 peers without a proxy, a revoked token and a lost majority then gave
  `OutcomeUnknownError` instead of `UnauthenticatedError` and `UnavailableError`, and `settle_writes` failed after each. 7 of 379 client tests failed. It breaks programs that catch the documented errors, so it was dropped.
- **Cost.** A direct client of a peer with that option also confirms its refusals.
- **Tests.** `tests/unit/client/test_resent_requests.py`.

**Closed** by [the connection id](../connection-id.md), which replaces the headers.
