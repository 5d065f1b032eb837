# What a member pays for one search

## Problem

In a profile of 1,000 peers at harvest load, compiled kernels took 3.6 cores, or about 110 µs for each search. An `embedding` query makes 11.6 searches,
and three of four return nothing. We also suspected the state beside a re-harvest, cold payloads, and reads that wait for a dead leader.

## Method

10 of the 50 ranges of a fitted ring of 12.5M rows, each in 3 or 4 copies so that caches stay cold. A *neighbour* search has the home range's radius.
`text` is 98,000 real sentence embeddings, reduced to 16 dimensions, in 8 ranges; those are small enough to stay partly cached. The variants took turns on each
search in one process, and every answer was compared. The AMD EPYC (Zen 5) machine was shared: times drift by 40%, and a ratio within a run by 2%.
The hot instructions of this harness were those of the ring's profile.

## The floor

| Cache lines of an `embedding` neighbour search | 0.6.0 | Now |
|---|--:|--:|
| Boxes of 8 branches | 500 | 500 |
| 13 columns of edges in each of 98 blocks | 1,280 | 1,260 |
| Codes and norms, at an estimated 2.55 lines a leaf | 2,150 | 1,750 |

A scattered line takes 8 to 15 ns, a long stream 4, and a dependent miss 230. So the lines take 30 µs or more. The arithmetic takes 23 to 29 µs with warm caches,
and the two add up, because a load blocks retirement and plain numba has no prefetch instruction. **The kernel is at the floor of its structure.**

## Kept

Each row includes those above it. Time against 0.6.0; the last three rows are against the row above them, in another run.

| Change | `embedding` neighbour | Home | `topics` home |
|---|--:|--:|--:|
| Inner kernels without reference counts | 0.95 | 0.95 | 0.96 |
| Leaves of unit vectors tested from a center outside the sphere | 0.90 | 0.92 | 0.95 |
| Candidates wait for the end of the segment, not of the branch | 0.88 | 0.92 | 0.95 |
| A deletion mark read only if the vector is near | 0.89 | 0.91 | 0.87 |
| Two columns in one loop | 0.87 | 0.89 | 0.88 |
| Lines requested in memory order | 0.98 | 0.99 | 0.98 |
| The boxes of all near branches requested at once | 0.98 | 0.99 | 1.00 |
| Two functions inlined by numba: compiles in 19 s instead of 23; 0.6.0 takes 22 | 1.02 | 1.01 | 1.01 |

These multiply to about 0.86, but the direct comparison on a quieter machine gave less:

| µs, and the ratio to 0.6.0 in 3 runs | Neighbour | Home | Presorted `cKDTree`, one run |
|---|---|---|---|
| `embedding` | 54; 0.89 to 0.91 | 158; 0.89 to 0.92 | 2,240; 3,500 |
| `topics` | 12; 0.90 to 0.94 | 69; 0.89 to 0.90 | 300; 890 |
| `text` | 7; 0.88 to 0.92 | 18; 0.91 to 0.92 | |
| `embedding`, k = 200 | 55; 0.88 to 0.90 | 286; 0.86 | |

The stored structure, its size and its build are unchanged. [An earlier count](leaf-kernel.md) had dismissed the moved center, because it ties the kernel to
unit lengths. The coordinator's geometry already depends on those. The margins for the norm and for the center's rounding belong to the proof:
no test fails without them, because the edges' own rounding is coarser.

| Outside the kernel | Before | After |
|---|--:|--:|
| Hits sent as the kernel encoded them: µs for 3; 20 hits | 3.5; 11.3 | 1.7; 1.4 |
| Their keys and records requested together | 5.6; 10.7 | 4.9; 7.2 |
| Small segments aligned to a cache line: µs of a search with 4 overlays | 85 | 81 |

Uncached payloads are in [cold-payloads.md](cold-payloads.md#a-timer-before-the-thread).

## What failed

Counted with exact boxes: the leaves that an `embedding` neighbour search cannot exclude, of 15,600.

| Tree or bound | Leaves |
|---|--:|
| Splits by variance, as now | 776 |
| By mean deviation; by extent; by the variance that a split removes from all axes | 769; 819; 754 |
| By the children's perimeters, trying every axis | 717 |
| Preferring axes on which the range's cell ends nearby, where neighbours' queries come from | 769 to 776 |
| Splits along a principal direction | 817 to 1,141 |
| Each block rotated to its principal axes | 757 |
| **The center at 1.2 times the query** | 635 |
| That, rotated, and moved towards the block's box (another sample, in which the row above had 656) | 676 |

| Timed | Ratio |
|---|--:|
| Requesting leaves 3 blocks ahead of the arithmetic, to overlap the two | 1.13 |
| Edges stored by column and then by block; also requested in that order | 1.00; 1.20 |
| A flat list of the lines before requesting them | 1.00 |
| Choosing the center again during a home search's first branch | 1.00 |

A choice of columns that depends on the radius would save 3 to 5% of the lines, and was not built. A home search that is given its final radius takes
about 0.9 of the time, so the order of visits has little left to gain.

The Python around the kernel is 9 functions, of which 3 could be inlined. That was not done: the searcher's own function could not be measured.

| µs of a search that its first box ends, one run | After reading 3 MiB | After 48 MiB |
|---|--:|--:|
| An empty Python function; a trivial kernel | 0.5; 0.9 | 5; 12 |
| The kernel; through the searcher; through the table | 3.4; 3.4; 4.0 | 40; 37; 44 |

So the fixed cost is that of a cold process, not of the statements.

## Beside a re-harvest

| µs of a cold search | Neighbour | Home |
|---|--:|--:|
| One segment | 68 | 162 |
| With an overlay of 1,000; 8,000; 30,000 rows | 69; 74; 80 | 158; 170; 183 |
| With four overlays of 12,000 rows together; six of 31,500 | 83; 99 | 184; 214 |

Checking the write buffer adds 3 µs, and the flushes that searches force 1 to 4. So the wrong guess was that this state is the larger gap: it adds about a
quarter. A `size_ratio` of 1/4 instead of 1 saved one overlay, or 4 µs, in one run, and 1/8 another 6 for 40% more merge CPU.

A cached realistic payload takes 12 µs: 5 to read and verify its page, and 6 to decompress it. A query loads about 43 for its 20 hits. A further round for
the winners' payloads would need about 3 calls, which cost more than the 23 losers.

## After a leader's crash

A read waits for the election only if an entry of unknown fate is within its radius. At 3,000 queries a second, each row of 12.5M is within the radius of a
query once in 100 s. So a kill costs 0.036 misses for each such row, and a minute allows 18.

9 real peers held one range with its share of the harvest, and each row was queried 10 times as often as that. 7 killed leaders cost 1 of 44,209 queries, and no
checked answer was wrong. Replies that name the distance of the nearest pending row could at best halve that, and were not built.
