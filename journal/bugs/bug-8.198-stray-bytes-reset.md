# 8.198: a late line break truncated a plain HTTP response

- **Found by** a model testing the fix of [8.106](bug-8.106-late-close-notify-resets.md). Release 0.4.0 has it too.
- **Symptom.** A client sent `Connection: close`, and a line break 1 s later, before it read. It got a reset instead of its listing.
- **Cause.** The peer closed its socket once the kernel had the response, and input to a closed socket discards the unsent part.
- **Fix.** If any of the response is unacknowledged, the connection closes in stages, as with TLS.
- **Cost.** That of 8.106, for plain connections too.
- **Test.** `test_late_line_break_does_not_truncate_the_last_response`.
- **A second model** sent 3,500 closing requests each over HTTP and HTTPS, from clients that read, closed, reset, half-closed or never read. The peer held at most 172 of its 512 descriptors, released them, and answered all 140 listings between them whole.
