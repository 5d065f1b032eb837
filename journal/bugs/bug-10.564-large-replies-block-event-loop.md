# 10.564: large replies and facets block a peer's event loop (open)

- **Found by** the measurements of [costly requests](../costly-requests.md#left-open).
- **Symptom.** With replies of 8 MB or large facets, one iteration of the loop took 50 to 91 ms of CPU. An overload of such replies gets almost only 429.
- **Cause.** Each reply is decoded and merged in one step of about 30 ms, and several can share an iteration. No fix was tried.
- **Test.** None: it is a CPU time of real processes, and tests assert no timings.
