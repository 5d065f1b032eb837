# Costly requests run in slices

**Problem.** One client's wide scans, texts, filters or facets made others wait for seconds, or ran on after their timeout (bugs 10.220 to 10.225).
Each path had its own protection: a FIFO queue, three locks, a cancellation flag. Clients took turns by request, and one request could take 10 s.

Figures are from 4 cores of a shared machine with a load average of 70 to 85.

## Design

A search is a generator that yields after each bounded step: a span of codes, 1,024 vectors, one clause on 512 KiB, one lookup.
`FairScheduler` runs 5 ms of steps in a thread, and then chooses again by the time that each client has used.
Nothing cancels a search: once its request stops awaiting it, it gets no further slice.

| Option | Why not |
|---|---|
| A cancellation flag that every loop reads | That was the design, and three loops had missed it. It gives no fairness. |
| A thread for each client | They would compete with the event loop for the GIL. Not tried. |
| One scheduler for plain and for filtered searches | Filters run at a low priority, so on a busy host their slices would delay plain queries. Not tried. |
| Among a client's jobs, the least used first, in levels of a factor of 4 | Equal jobs advanced together and expired together: 5 and 14 of about 600 queries were answered in an overload. Giving every second turn to one job raised that to 20 and 75. |
| A resumable build of a large field index inside a search | Its progress needs an owner, and a lock across slices. A scan costs less than the build, so a search now scans, starts the compactor, and uses the index once it exists. |
| A client id with each entry peer's secret | 12 clients of 5 entry peers became 60 clients, and filled a member's views. The id is now 12 bits of a public hash, so it is the same everywhere and stands for a million addresses. |
| Moving the entry peer's slices into a scheduler too | The measurement showed another cause, the admission window (bug 10.450). |

## Results

`benchmarks/costly_clients.py` runs 12 or 13 kinds of costly request and random mixes of them, each for 5 s, beside a light client.
With under 120 samples of a kind, its p99 is the slowest or second slowest request.

| Rows, on 3 peers; one run each | Light client's worst p99, ms | Longest CPU time of one iteration of a loop, ms |
|---|---|---|
| 150,000 realistic | Plain 62, filter 157. Before the fix of bug 10.450: 57 and 480. | 66 |
| 12,000 of 8 KB | Plain 272, filter 344, both beside replies of 8 MB | 91 |
| 80,000 of 384 dimensions | Plain 123, filter 170, text 341 | 69 |

No request of the light client failed. The CPU time of a query, relative to the commit before the slices (`benchmarks/query_cpu.py`, 10 peers, 7 alternating windows):
plain 0.98 (0.94 to 1.24), filtered 1.04 (0.97 to 1.12), `k` of 200 1.03 (0.98 to 1.08).

## Left open

- With 10 peers on 4 cores, 100 concurrent queries for 8 MB each and a timeout of 1 s, nearly all get 429: later runs answered only 0 to 11 of about 650.
- A reply of 8 MB, or of 100,000 hits for facets, is decoded and merged in one piece. That takes about 30 ms, and several can share one iteration of the loop.
- A page of up to 65,536 short vectors, or 100,001 for facets, is one step.
- A member does not learn that a hedge has won or that the client has left, so it works until three quarters of the timeout.
- When the disk is the bottleneck, a member refuses all clients alike (bug 10.453).
