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

**Test.** `test_late_refusals.py` is expected to fail. It shows the part that the pacing adds.
