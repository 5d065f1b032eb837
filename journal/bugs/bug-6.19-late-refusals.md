# Under overload, responses come long after `timeout_ms`

**Found by** `benchmarks/overload.py`. **Still open.**

**Cause.** Nearly all late responses are refusals. A peer that cannot even refuse requests as fast as they arrive reads them after their
deadlines. It then holds each refusal for up to 0.25 s more, to slow clients that ignore `Retry-After`.

**Tried.** A refusal with under 0.25 s to its deadline was sent at once. 5 peers shared one core of a busy machine, with 30,000 descriptors,
`timeout_ms=500` and 4 s for each rate, in three alternating pairs:

| Offered | Later than 750 ms, before | After | Timely answers a second, before | After |
|---|---|---|---|---|
| 2,000/s | 0, 0, 0 | 0, 0, 0 | 1,710, 1,643, 1,596 | 1,908, 1,677, 1,654 |
| 8,000/s | 12, 0, 0% | 0, 0, 0 | 292, 583, 160 | 338, 305, 326 |
| 16,000/s | 26, 22, 25% | 22, 22, 22% | 87, 88, 66 | 75, 60, 79 |

The change was dropped. Its gain is within the variation, and any client with a short timeout would escape the pacing. Most of the delay
remains without the pacing, and no rule of the peer bounds the wait of a request that it has not read.

**The listen backlog.** With one entry peer, about 2,000 responses were late at every rate, which pointed to the clients' new connections. The limit of 64 accepts
in an iteration was removed for plain HTTP. The load was as above. Each cell has three runs, as a share of the offered requests; those of the first three rows did not alternate between the first two columns.

| Later than 750 ms | Before | Without the limit | Also refusing at the deadline |
|---|---|---|---|
| One entry peer, 8,000/s | 6.8, 4.9, 5.2% | 0, 0, 0% | 1.2, 0, 0% |
| 16,000/s | 3.1, 3.1, 2.9% | 0.3, 0, 0% | 0.4, 0, 0% |
| 28,000/s | 1.7, 1.7, 1.7% | 1.0, 0.1, 0% | 0, 0, 0% |
| 5 entry peers on one core, 8,000/s | 8.5, 7.1, 0% | 0, 0, 0% | 0, 0, 0% |
| 16,000/s | 21, 22, 22% | 59, 47, 35% | 58, 53, 54% |

The last row got worse. There, either version answers at most 0.5% of the requests in time. Refusing at the deadline again added nothing, and was dropped.
This change was undone too: without the limit, [a client that reconnects for each request gets other clients refused](bug-8.108-reconnecting-client-overloads.md),
which is worse than a late refusal.

**The pacing's part is fixed.** A refusal is now held for at most half of its timeout, so a short timeout shortens the pacing but does not
escape it. A request that the peer reads after its deadline is still answered late.

**Test.** `test_late_refusals.py` covers the pacing's part.
