# Reducing the peers that a query contacts

## Problem

With 12.5M `topics` descriptors in 100 ranges, a top-20 query contacted 6.3 peers, of which 2.2 held a
result. Data with topics on the seams of the grid was far worse. Each visit costs hundreds of
microseconds, and choosing the ranges costs 5, so much more geometry would be affordable.

The floor is not 1. A top-20 ball reaches most of its topic, and the largest topics fill several
ranges. The best partition that we found, below, needed 1.8.

Unless stated, figures are the mean or mean / p99 of throwaway prototypes: one run, 100 equal ranges,
2,000 queries, and the true radius at 12.5M. `benchmarks/distributions.py` defines the data.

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

[docs/fitted-grid.md](../docs/fitted-grid.md) has the figures for the real balancing policy and plan.
On `topics`, samples of 1,000, 10,000 and 100,000 gave 6.2, 3.9 and 3.7. Fitting loses 6% on `uniform`,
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
