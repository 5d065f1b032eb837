# Inspection requests stalled a peer

**Found by** a model testing the clients.

**Symptom.** With 256 connections that fetched `/openapi.json`, another client's queries timed out.

**Cause.** Each request built the document, for 15 ms, and the operations without admission all ran in one iteration of the event loop.

**Fix.** The document is built once. Each such operation runs one call at a time, with a tenth of the loop's time, and clients take turns. Admission was rejected, because an overloaded peer must stay inspectable.

**Cost and limits.** Concurrent inspection requests of one client wait for each other.

**Test.** `tests/unit/http/test_work_limits.py`.
