# 8.106: a late close_notify truncated an HTTPS response

- **Found by** a model testing the fix for [half-closed connections](bug-6.12-half-closed-connection.md), which caused it.
- **Symptom.** A client sent `Connection: close`, and its close_notify 0.3 s later, before it read. It got 0 of 4 responses whole, and 4 of 4 from release 0.4.0.
- **Cause.** The peer closed its socket once the kernel had the response. Unlike a FIN, a close_notify is data, so the kernel reset the connection and discarded the unsent part.
- **Fix.** After its last response, a TLS connection ends only its output, and closes at the client's EOF.
  Without one, it closes at the first check, every 15 s, that finds the whole response acknowledged, or no progress for 120 s. An idle timeout with unacknowledged bytes does the same.
- **Failed fix.** The first closed after 15 s in any case, so a later close_notify of a slow reader still caused a reset.
- **Cost.** Such a connection holds its descriptor for one more round trip, or for 15 s if the client never closes. A client that stops reading holds it as long as an idle one may.
- **Test.** `test_late_close_notify_does_not_truncate_the_response` in `tests/unit/http/test_valid_requests.py`.
- **Retested.** Over TLS 1.2 and 1.3, a close_notify after 5 to 140 s truncated none of 9 slowly read responses of up to 2.7 MB. For plain HTTP, see [8.198](bug-8.198-stray-bytes-reset.md).

**Retested by another model.** 900 closing HTTPS connections that never read took at most 154 of a peer's 512 descriptors, since they count towards its connection limit. Other calls succeeded, and all were closed within 140 s.
