# 8.70: a proxy that forwards `Connection` passed for a direct connection

- **Found by** a model that tested the fix of 2.12 behind nginx.
- **Symptom.** With `proxy_set_header Connection $http_connection`, `Client.delete` reported "nothing was written" for applied deletions.
- **Cause.** An intact `Connection` header was the only evidence that no proxy had sent another copy.
- **Fix.** A peer does not confirm a request with `Forwarded`, `Via`, `X-Forwarded-*` or `X-Real-IP`, or if it runs with `--behind-tls-proxy`.
  The client ignores a confirmation in a response with `Server` or `Via`, which no peer sends. nginx adds `Server` by default.
- **Limit.** A proxy that resends requests and leaves none of these signs is detected only by that option. Each copy then has the bytes of a direct request, so only a cancellation after every refusal would cover it; that was not tried. An expected failure shows it.
- **Cost.** A direct client of a peer with that option also confirms its refusals.
- **Tests.** `tests/unit/client/test_resent_requests.py`.
