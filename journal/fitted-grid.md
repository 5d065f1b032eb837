# Reducing the peers that a query contacts

## Problem

With 12.5M `topics` descriptors in 100 ranges, a top-20 query contacted 6.3 peers, of which 2.2 held a
result. Data with topics on the seams of the grid was far worse. Each visit costs hundreds of
microseconds, and choosing the ranges costs 5, so much more geometry would be affordable.

The floor is not 1. A top-20 ball reaches most of its topic, and the largest topics fill several
ranges. The best partition that we found, below, needed 1.8.

Unless stated, figures are the mean or mean / p99 of throwaway prototypes: one run, 100 equal ranges,
2,000 queries, and the true radius at 12.5M. `benchmarks/distributions.py` defines the data. Up to "One tile for each
range", `embedding` is the synthetic distribution that is now named `overlap`.

## Choosing boundaries by the data: no gain

A boundary is the shortest key prefix in a window around the ideal rank. The guess was that the
candidate which the fewest sampled balls cross would be much better. We scored 32 candidates, the
shortest prefix of each 32nd of the window, against 256 sampled rows. Cells are shortest prefix, then
best candidate, averaged over 97, 100 and 103 ranges:

| Window, of a range | topics | blob | sphere | uniform | embedding | seams |
|---|---|---|---|---|---|---|
| ±7% | 5.95, 5.93 | 15.4, 15.4 | 3.34, 3.32 | 59.6, 59.7 | 32.9, 32.9 | 22.9, 22.8 |
| ±12% | 5.89, 5.84 | 15.2, 15.2 | 3.26, 3.23 | 58.9, 59.1 | 32.3, 32.3 | 22.5, 22.4 |
| ±25% | 5.69, 5.64 | 14.9, 14.9 | 3.11, 3.06 | 57.4, 58.2 | 30.7, 30.6 | 21.7, 21.7 |

The gain is under 2%, so this was not built. The likely reason: a longer prefix keeps the plane of the
shortest one, and only adds more. The wider window gains 4 to 7%, and would break the balance of 1.25.
The curve decides where cuts can lie, so the curve has to change.

## A tighter first radius: little to gain

`benchmarks/fanout.py` also counts the ranges within the final radius, which no choice of home range or
of rounds can beat. That is 6% fewer on `topics` (5.96 against 6.32) and 16% on `nested`, the worst.
Getting it would take a third round trip, so it was not built.

## Fitting the key to a sample

| Partition | topics | blob | sphere | uniform | embedding | seams | nested |
|---|---|---|---|---|---|---|---|
| Unfitted | 5.95 / 26 | 15.4 | 3.34 | 59.6 | 32.9 | 22.9 | |
| Grid centred on the mean | 7.29 / 27 | 13.7 | 7.11 | 59.5 | 32.5 | 21.7 | 4.22 |
| and axes ordered by variance | 7.21 / 25 | 13.9 | 7.13 | 59.3 | 27.1 | 19.9 | 4.09 |
| or rotated to the principal axes | 6.22 / 25 | 15.4 | 4.99 | 63.3 | 21.2 | 8.26 | 5.28 |
| Axis-aligned tree, one leaf per range | 4.84 / 22 | 10.6 | 2.44 | 53.7 | 24.7 | 3.64 | 3.39 |
| Oblique tree, one leaf per range | 3.76 / 14 | 10.7 | 2.31 | 55.6 | 16.7 | 3.33 | 3.02 |
| 512 Voronoi cells | 2.85 / 18 | 10.5 | 1.88 | 81.7 | 20.0 | 2.32 | 1.96 |
| 2,048 Voronoi cells | 1.80 / 6 | 12.1 | 1.66 | 89.6 | 23.0 | 1.91 | 2.02 |
| **Deep oblique tree, refined planes** | 3.58 / 15 | 11.4 | 2.16 | 63.5 | 19.4 | | 2.61 |

- Per-axis offsets and axis order, the first plan, lose on clustered data: the mean lies inside topics.
- The trees with one leaf per range are idealised, because the range count is not known at `init`.
- Voronoi cells win clearly when topics are well separated, and are the next step if such data proves
  typical. They are the worst otherwise: 2,048 cells gave 5.25 / 40 on `dirichlet` (tree: 3.42 / 13),
  and 8.52 with a sample of other topics (tree: 7.37). A key also takes 2,048 dot products instead of
  about a dozen. A manifest cannot change, so we chose the option with the smallest worst loss.
- Bounding a node by its farthest plane alone gave 4.32 on `topics`, 26.2 on `embedding` and 99 on
  `uniform`. The planes of a path must be combined, as the axes of a box are.

## Parameters of the tree

The production code, with one constant changed at a time:

| Variant | topics | embedding | nested | Planes, `topics` | CPU seconds |
|---|---|---|---|---|---|
| **Default** | 3.47 | 19.3 | 2.65 | 1,531 | 9 |
| No gradient descent | 4.12 | 20.3 | 3.22 | 1,630 | 4 |
| 80 steps from 16 clusterings | 3.65 | 22.8 | 2.63 | 1,518 | 27 |
| Sides of at least 25%, not 10% | 3.78 | 19.7 | 2.77 | 1,498 | 9 |
| Sides of at least 4% | 3.58 | 19.6 | 2.58 | 1,501 | 10 |
| Leaves under 1/300 of the sample, not 1/1,000 | 3.55 | 19.5 | 2.68 | 507 | 5 |
| Leaves under 1/3,000 | 3.58 | 19.3 | 2.69 | 5,061 | 21 |

Optimising each plane harder does not help, so the greedy objective is probably the limit.

## Result and cost

This was release 0.3. On `topics`, samples of 1,000, 10,000 and 100,000 gave 6.2, 3.9 and 3.7. Fitting loses 6% on `uniform`,
and raises the p99 of `embedding` from 80 to 91.
The bounds of 100 ranges take about 20 µs instead of 5, and a key 0.6 µs instead of 0.15.

On real processes: 100 peers in 18 ranges, 1.25M `topics`, 3,000 queries and 500 writes a second, on a
32-core AMD EPYC VM, in alternating runs. No answer was wrong.

| | Default grid | `--sample-size 100000` |
|---|---|---|
| Peers contacted | 3.54, 3.57, 3.49 | 2.46, 2.38, 2.38 |
| CPU ms per query, writes included | 4.99, 4.91, 3.57 | 4.26, 4.07, 3.37 |
| Query p99, ms | 46, 23, 6.5 | 12, 12, 6.5 |

The host was contended in the first two pairs, and the third default ring had not settled. CPU fell in
each pair, but by less than the spread between runs.

## One tile for each range

In that tree, a range was a union of about ten nodes, because its boundaries fell anywhere. On real sentence
embeddings a query still contacted a quarter of the ring or more, and on LDA mixtures fitting could lose. So the
layout is now fitted for a range count, and the balancer follows it.

### Two designs

`benchmarks/fitted_layouts.py` fits both for 50 ranges, and lets the real balancer grow and load rings of 25, 50 and 100
on the ring model. One run each; mean / p99 within the true radius. *Planes* is a tree with one convex tile for each
range. *Cells* is balanced k-means, in the Hilbert order of the centres, with Hilbert keys within a cell.

| Data | Planes, 25 | Cells, 25 | Planes, 50 | Cells, 50 | Planes, 100 | Cells, 100 |
|---|---|---|---|---|---|---|
| `topics` | 2.0 / 7 | 2.0 / 7 | 2.4 / 9 | 2.7 / 13 | 3.0 / 12 | 4.2 / 21 |
| `blob` | 4.2 / 10 | 4.3 / 10 | 5.9 / 17 | 6.9 / 19 | 9.7 / 32 | 11.6 / 37 |
| `seams` | 2.1 / 7 | 2.3 / 11 | 2.4 / 8 | 2.4 / 12 | 3.2 / 10 | 5.2 / 25 |
| `embedding` | 9.5 / 18 | 9.5 / 22 | 13.7 / 29 | 12.1 / 33 | 22.8 / 52 | 27.4 / 72 |
| `uniform` | 18.9 / 24 | 18.9 / 24 | 31.1 / 41 | 26.9 / 39 | 54.6 / 73 | 58.3 / 82 |
| Real sentences | 13.4 / 22 | 14.3 / 25 | 21.3 / 38 | 21.1 / 44 | 37.7 / 72 | 45.0 / 91 |
| Real LDA | 3.6 / 11 | 3.7 / 16 | 4.6 / 14 | 4.6 / 25 | 7.4 / 27 | 8.5 / 49 |

The cells win the mean by 12 to 14% on overlapping data, at exactly their own count. The planes have the better p99 almost
everywhere, win at twice the count, and need no new key format. The cells had one k-means start and no tuning.

### What each part gains

The bound, for 200 tiles and 12.5M rows. Times are the best of 5 passes with warm caches, on a busy machine:

| Passes | `embedding` | with the sphere term | `topics` | µs |
|---|---|---|---|---|
| 1 | 39.4 | 37.2 | 3.74 | 23 to 26 |
| **2** | 39.1 | **36.5** | 3.74 | 25 to 42 |
| 4 | 39.1 | 36.4 | 3.74 | 59 to 75 |

The guess was that iterating matters most. It gains 2% at best, because the planes of a path are nearly orthogonal. The
sphere gains 6%. Fifty tiles take about 10 µs.

The fitter, at 50 tiles unless stated:

| Change | Result |
|---|---|
| 2.5 times the candidates and steps | Within 2% on every distribution. The greedy objective is the limit. |
| Tiles down to 0.55 of the mean; sides down to 2 or 3% | Within 2%, but 5% worse on `topics` with the small tiles |
| Radii of 0.7 times the sample's nearest-neighbour distance, not 1 (kept) | `embedding` 14.5 to 13.7, `topics` 2.3 to 2.4. LDA 4.4 to 4.6: its 366,000 rows have larger radii. |
| At most 8 levels more than a balanced tree, for cheaper bounds; 200 tiles | LDA 9.3 to 11.4, and under 10 µs saved. Only the key's limit remains. Without any, one fit of `nested` went wrong; it reaches 32 levels. |

The balancer, on the ring model with 1,000 peers and `topics`:

| | |
|---|---|
| Splits at tile boundaries while the ring is empty | All 50 boundaries are on tiles; at 4,000 peers, all 200. Members must then follow the spans: 180 to 230 learners move instead of 40 to 80, and a ring of 300 peers takes 40 to 50 s instead of 18. |
| A load in random order, with the usual trigger | Records of different ages looked like skew: 46 splits, 46 merges and 161 shifts. 26 boundaries were off, and the fan-out 2.71 instead of 2.34. |
| The trigger times the growth of the last 8 s | No handoff during that load. At 4,000 peers, 10 shifts in all. |
| Shifts back to the tiles | After a sorted load, 2.58 to 2.36. Settling then copies the data 2.5 to 4.6 times, with the splits and merges. |

Failures:

- Alignment first filled any range to 1.18. Beside a growing topic, it took back rows that balancing had passed along:
  23 shifts in 600 s. A range that holds another tile's excess is now filled only to 1.1, and 1 was left.
- A range that waited for members counted as stalled. On the default grid another range takes its split; here none may,
  and a ring stayed at 18 of 20 ranges for 45 s.
- On LDA, both grids predicted 1.4 peers at 12.5M rows, and noise chose the default, which contacted 7.4 against 4.3 at
  the real size. `init` now compares two sizes.
- With 500 sample rows for each tile, 5 to 15% of 200 tiles exceed 1.18 times the mean on other rows. They keep a shifted
  boundary, which cost 1.5% on `topics`.

### Real processes

Single runs; no checked answer was wrong.

| Ring | Peers contacted | |
|---|---|---|
| 90 peers, 17 ranges, 1.1M `topics`, loaded by topic | 2.1 / 6; predicted 2.0 | Every boundary on a tile |
| 300 peers, 50 ranges, 12.5M `embedding`, 1,000 queries and 500 writes a second | 15.1 / 32 | p99 12 ms, 14.7 of 32 cores |
| The same at 2,000 queries a second | 17.3 / 44 | 22% missed |

The aim was 2,000 a second. With writes, a contacted range cost 0.9 ms there, twice the assumed figure, so the next gain is in
the search and the call, or in fewer ranges: 25 give 9.5 instead of 13.7, for twice the memory and cost of a write. That
range count, and a cheaper empty reply, were not tried on a running ring.
