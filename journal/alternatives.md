# Comparing with single-machine indexes

## Problem

The CPU per query should be compared with the best configuration of what a user could run instead.
`benchmarks/alternatives.py` gives each system the same data and queries, one top-20 query per call, in
process, and checks every answer by brute force.

## Results

CPU ms per query in three passes, on an otherwise idle 8-core AMD EPYC VM with 32 GiB. SciPy 1.17.1,
faiss-cpu 1.16.1, qdrant-edge-py 0.10.0. A pass has 2,000 queries, or 50 for a full scan.

| System | Data | One thread | 8 threads | Queries/s on 8 threads, median |
|---|---|---|---|---|
| `cKDTree`, presorted | 12.5M `topics` | 1.40, 1.30, 1.21 | 1.58, 1.72, 1.61 | 3,779 |
| | 50M `topics` | 5.14, 5.02, 4.41 | 4.84, 4.95, 4.94 | 1,398 |
| | 12.5M `blob` | 9.27, 9.45, 8.62 | 10.1, 10.1, 10.7 | 702 |
| | 12.5M `sphere` | 1.23, 1.78, 1.52 | 1.81, 1.71, 1.75 | 3,657 |
| | 12.5M `uniform` | 21.2, 21.6, 23.2 | 25.4, 23.3, 23.9 | 297 |
| faiss flat | 12.5M `topics` | 34.8, 36.3, 36.2 | | |
| | 50M `topics` | 292, 181, 215 | | |
| Qdrant Edge, exact | 12.5M `topics` | 220, 213, 219 | | |
| Qdrant Edge, HNSW: 9.9% of answers wrong | 12.5M `topics` | 0.56, 0.43, 0.40 | | |
| The same with `hnsw_ef` 512: 3.0% wrong | 12.5M `topics` | 1.72, 1.91, 2.66 | | |

No other answer was wrong. The 8 threads share one interpreter, and kept 6 to 7 cores busy.

## Qdrant at 50M

`python benchmarks/alternatives.py qdrant-exact faiss ckdtree --descriptors 50000000` ran on another VM of
that size. An earlier run on it had `qdrant` instead of `qdrant-exact`. No answer was wrong.

| System | CPU ms per query, one thread | In the earlier run |
|---|---|---|
| Qdrant Edge, exact | 1,675, 1,698, 1,367 | Failed |
| faiss flat | 427, 395, 379 | 375, 327, 319 |
| `cKDTree`, presorted | 6.11, 6.90, 6.48 | 5.99, 7.94, 6.66 |

HNSW was not measured. The load took 15 minutes, 9 GiB of disk and about 10 GiB of heap. `optimize` then
refused to start: it needed 17.9 GiB of free disk, and had 14.4. Memory would probably have been next,
since building the graph of 2M vectors added about 1 GiB of heap. The exact search therefore ran on the
segment as it was loaded, which may overstate its cost by the factor of 1.5 to 2 seen below.

### With more disk and memory

On 5 cores of a busy 32-core machine, with limits of 48 GiB and about an hour, HNSW was again not measured.
Heap is anonymous memory, without 11 to 13 GiB of mapped files.

| Graphs | Load | `optimize` |
|---|---|---|
| One of 50M | 15 minutes | Stopped after 8 minutes, at 47 GiB of heap that grew by 1 GiB a second |
| Two shards of 25M, a process each | 6.5 minutes | The first was stopped after 3 minutes, at about 42 GiB in all, growing fast |
| Four shards of 12.5M | 3 minutes | 23 GiB in all. The first was unfinished after 4.5 minutes, too slow for the time left. |

We had extrapolated 25 GiB of additional heap from 2M vectors. The heap stays under that for minutes, and then
a later phase of the build exceeds it within seconds. Its peak is unknown.

One run on those cores compared the exact searches, with 200 queries a pass for `cKDTree`. Qdrant had four
unoptimized shards, loaded in parallel, reopened and searched in turn.
No answer was wrong.

| System | CPU ms per query, one thread | Beside the load of two shards |
|---|---|---|
| Qdrant Edge, exact | 1,342, 1,602, 2,046 | |
| faiss flat | 210, 182, 423 | 408, 408, 425 |
| `cKDTree`, presorted | 3.44, 4.17, 3.69 | 4.16, 4.53, 4.50 |

### Four graphs on 30 cores

The script now divides Qdrant's rows into shards of 12.5M. Loading four and building their graphs took 20 minutes.
A query searches all four, so one graph would probably cost less. One run, beside one other busy core:

| System | CPU ms per query | Wrong answers, % |
|---|---|---|
| Qdrant Edge, exact | 1,616, 1,733, 1,733 | 0 |
| Qdrant Edge, HNSW | 2.93, 2.82, 2.83 | 17.0, 17.4, 17.0 |
| Qdrant Edge, HNSW, ef 512 | 10.8, 11.0, 10.9 | 8.9, 9.7, 8.3 |
| `cKDTree`, presorted | 3.55, 3.70, 4.56 | 0 |
| The same on 30 threads | 5.06, 5.08, 5.01 | 0 |
| faiss flat | 510, 401, 511 | 0 |

## A first run was unfair to Qdrant

With its default segment and thread settings, HNSW cost 1.64 to 1.75 ms, four times as much as with one
segment and one search thread. The exact search, also timed before `optimize` in that run, cost 331 to
470 ms.
