# Logging slow requests

**Problem.** A range that was paused for 0.9 s left no line on any peer. Whether a query will be slow is known only at its end, so `explain` cannot help afterwards.

| Option | Cost to a fast query | Verdict |
|---|---|---|
| Collect calls once the first hedge timer fires | None | The first round's calls are gone by then |
| Run a slow query again with `explain` | None | It describes another query, and adds load when there is too much |
| **Keep the attempts, which exist anyway, in a list** | 0.3 µs for 6 calls, in a loop with warm caches | Chosen |

The path without a task hands that list to its request. All other requests have a task, and a context variable collects their calls, so no
signature changed. A link that a request opens inherits its context, which is why a trace is closed with its request.

One token bucket for all operations would let a bulk load, whose batches are all slow, use up the lines of queries. Each operation has its own.
