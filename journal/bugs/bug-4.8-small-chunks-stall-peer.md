# Chunks of one byte stalled a peer

**Found by** a model testing the clients.

**Symptom.** Eight connections without a token made another client's queries time out.

**Cause.** All received bytes were parsed at once, with a Python call for each chunk, and a refused body was discarded without a limit. Trailers had the same cost.

**Fix.** After 256 chunks or trailers a connection joins a queue, from which two parse in each iteration. Refusing small chunks was rejected, because a streaming JSON encoder sends them. A refused body of over twice the body limit closes its connection.

**Cost and limits.** A body in very small chunks arrives more slowly at a busy peer.

**Test.** `tests/unit/http/test_work_limits.py`.

**Retested.** Beside 64 to 300 connections of 1-byte chunks, chunk extensions, trailers, empty lines or pipelined bodies, every query was answered within 0.04 s.
