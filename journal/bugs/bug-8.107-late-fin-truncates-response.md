# 8.107: a late half-close disconnected a slow reader

- **Found by** a model testing the fix for [half-closed connections](bug-6.12-half-closed-connection.md).
- **Symptom.** Four clients sent `Connection: close`, half-closed 0.5 s later, and read 800 bytes a second for 35 s. One response was truncated.
- **Cause.** An EOF during the flush of a last response closed the transport. A closing transport counts as holding 0 bytes, so the stall check saw no progress and aborted it.
- **Fix.** The transport closes after the flush, as it does without an EOF.
- **Cost.** None.
- **Test.** `test_eof_during_flush_disconnects_only_a_stalled_reader` in `tests/unit/http/test_valid_requests.py`.
- **Retested.** A half-close after 0.5 to 140 s truncated none of 5 slowly read responses of up to 2.7 MB, with and without TLS.
