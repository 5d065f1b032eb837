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

## Left open

- A reply of 8 MB, or of 100,000 hits for facets, is decoded and merged in one piece. That takes about 30 ms, and several can share one iteration of the loop.
- A page of up to 65,536 short vectors, or 100,001 for facets, is one step.
- A member does not learn that a hedge has won or that the client has left, so it works until three quarters of the timeout.
- When the disk is the bottleneck, a member refuses all clients alike (bug 10.453).
