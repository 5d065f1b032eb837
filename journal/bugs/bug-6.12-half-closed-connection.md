# 6.12: a read on a half-closed connection got no response

- **Found by** a model testing the HTTP server.
- **Symptom.** After `shutdown(SHUT_WR)`, 0 of 20 queries were answered.
- **Cause.** The protocol had no `eof_received`, so the transport closed before the handler ended.
- **Fix.** The connection answers what it has received, and then closes. A write on it is still refused as abandoned.
- **TLS.** The event loop's TLS layer closes at an EOF or a close_notify. Pausing its reads would not help when both arrive with the request.
  HTTPS connections now drive `ssl.SSLObject` themselves, as peer links do. That layer has no buffer of its own, so the polling for [slow readers](bug-6.11-https-slow-reader.md) is deleted.
  A close_notify abandons a write, like a FIN.
- **Cost.** None that showed: a sequential HTTPS query took 470 to 597 µs of the peer's CPU, and 545 to 580 before (3 samples each, on a busy machine).
- **Tests.** `tests/unit/http/test_valid_requests.py`. A real peer answered 5 of 5 pipelined requests after a half-close, and none before.
