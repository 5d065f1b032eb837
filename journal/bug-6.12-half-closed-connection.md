# 6.12: a read on a half-closed connection got no response

- **Found by** a model testing the HTTP server.
- **Symptom.** After `shutdown(SHUT_WR)`, 0 of 20 queries were answered.
- **Cause.** The protocol had no `eof_received`, so the transport closed before the handler ended.
- **Fix.** The connection answers what it has received, and then closes. A write on it is still refused as abandoned. Over TLS, the event loop offers no half-close.
- **Cost.** None.
- **Tests.** `tests/unit/http/test_valid_requests.py`.
- **Open.** An expected failure in that file shows the missing response over TLS.
