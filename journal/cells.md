# Cells for short vectors

## Problem

With 12.5M `embedding` rows in 50 ranges, a top-20 query contacted 14.7 peers (p99 32), at about 0.5 ms of CPU each.
The [tree of planes](fitted-grid.md) is greedy: its first plane cuts all of space, and every tile inherits that cut.
Balanced k-means had been 12% better at exactly its own range count, with a worse p99, and worse at twice that count.

## Method

One fit on 100,000 other rows, for 50 ranges; 2,000 other queries; 12.5M rows, or 1M for the real sentences
(all-MiniLM-L6-v2, reduced by PCA). Unless stated, a figure is the mean / p99 of the ranges within the radius that the
*home range* returns, which is what a coordinator contacts. For planes that gave 14.66 / 31 offline, against 14.7 / 32 on
1,000 processes. Fits differ by about 1% on `embedding` and 4% on `topics`.

## What each step gains

| Layout | `embedding` | Sentences, 16 axes | `topics` |
|---|---|---|---|
| Planes (0.5.0) | 14.66 / 31 | 20.1 / 39 | 2.38 / 8 |
| Balanced k-means | 13.16 / 36 | | 2.31 / 11 |
| **And gradient descent on the fan-out** | **11.96 / 27** | **17.1 / 36** | **1.92 / 8** |

A cell is where its linear score is highest, so it is convex, and the distance to it is a small convex program. That
program's dual weights are also the gradient of the distance in the cells' parameters. So the solver that bounds a
query also trains the cells, on the very quantity that matters. The descent moves the boundaries into the valleys and
lowers the p99 most: k-means gives the sparse regions, where radii are large, many small faces.

| Further option | Result |
|---|---|
| Planes within each cell, not the Hilbert curve (kept) | 100 ranges: 20.7, against 25.0 for planes. With the curve, cells had lost at this size. |
| Order the cells by spectral bisection and swaps, on how often two are needed together (kept) | 25 ranges: 8.6, against 9.95 for planes |
| Each plane's lower side faces the previous node (kept) | 35 ranges: 12.3 to 11.8. Equal ranges after 10% drift: 15.8 to 14.4. |
| Four trained cells for each range, so that a range need not be convex | 11.77 to 11.34. Four times the cells to bound, and sizes that were hard to control. Not kept. |
| Sizes free in 0.6 to 1.12, in 0.78 to 1.12, or in 0.9 to 1.05 | 11.69, 11.78, 11.96. Balance is nearly free, so the limits are 0.85 and 1.08. |
| 2,000 steps, not 600 | 11.78 to 11.64. The fit takes 1,000. |
| Training radii of 0.8, 1 and 1.1 times the true ones | 11.98, 11.78, 11.87; on sentences 16.66, 16.34, 16.28 |
| A loss that weights the widest queries more | The p99 fell by 1 or 0, and the mean rose by 0.1. Not kept. |

The ranges within the *true* radius are 11.1, so a perfect first round would save 7%. With the 3% above, about 10.8 seems to be
the floor of such layouts, and the goal of 10 is out of their reach.

## What failed

- **A quadratic penalty on the sizes.** The fan-out is lowest with one cell, and the descent found that: 1.0 contacts,
  with one cell of 50 times the mean. Stronger penalties oscillated, and never moved a topic that lay wholly inside a
  cell. Lagrange multipliers with a Newton step on the offsets, from a balanced start, are stable.
- **Balancing on the training rows.** The descent fitted the sample's gaps: a cell of 1.18 times the mean in the sample
  held 1.35 of other rows, and 1.42 on `uniform`. The guess had been that 2,000 rows for 17 parameters cannot overfit, but a
  central cell's size depends on all its neighbours' parameters. Now half of the sample trains and the other half sets the
  offsets. That costs under 1%, and the largest cell is 1.08 to 1.15 (planes: 1.17 to 1.22).
- A new topic now tends to lie within one range. That exposed a rule of the balancer: a range with 0.75 to 1 times the write
  limit could shift no rows, even to an idle neighbour, and grew to 1.67 times the mean on the ring model. It now shifts.

## Against planes

Each figure is the mean for planes, then for cells. 25, 100 and 200 ranges follow the tiles; 35 and 70 are equal ranges that do not.
Rows other than `embedding` and `topics` predate the facing of planes, which helps only the columns 35 and 70.

| Data | 50 ranges | 25 | 100 | 200 | 35 | 70 | 50, k = 200 |
|---|---|---|---|---|---|---|---|
| `embedding` | 14.7 → 12.0 | 9.9 → 8.6 | 25.0 → 20.6 | 42.7 → 35.9 | 14.0 → 11.8 | 23.3 → 19.2 | 20.0 → 16.7 |
| `topics` | 2.4 → 1.9 | 2.1 → 1.7 | 3.0 → 2.4 | 4.0 → 3.3 | 2.5 → 2.0 | 3.1 → 2.4 | 3.0 → 2.4 |
| Sentences, 16 axes | 20.1 → 17.1 | 12.7 → 11.4 | 36.5 → 31.3 | 66.4 → 57.5 | 18.8 → 16.7 | 32.5 → 28.1 | 28.6 → 25.1 |
| Sentences, 32 axes | 39.9 → 35.5 | 21.5 → 20.0 | 77.8 → 68.9 | 151.5 → 134.6 | 30.3 → 28.7 | 58.6 → 53.6 | 45.5 → 42.6 |
| `blob` | 6.2 → 5.6 | 4.2 → 4.0 | 10.3 → 9.5 | 17.7 → 16.5 | 5.7 → 5.3 | 9.3 → 8.6 | 7.4 → 6.8 |
| `uniform` | 34.3 → 28.5 | 20.2 → 19.2 | 62.2 → 52.6 | 112.0 → 96.1 | 28.3 → 27.3 | 51.0 → 46.1 | 42.8 → 36.2 |
| `sphere` | 1.6 → 1.4 | 1.4 → 1.3 | 2.0 → 1.7 | 2.6 → 2.4 | 1.7 → 1.4 | 2.1 → 1.7 | 1.9 → 1.6 |
| `dirichlet` | 2.4 → 2.2 | 2.0 → 1.9 | 3.5 → 3.1 | 5.0 → 4.5 | 2.6 → 2.5 | 3.6 → 3.2 | 3.3 → 3.1 |
| `seams` | 2.5 → 2.0 | 2.1 → 1.8 | 3.3 → 2.6 | 4.5 → 3.7 | 2.6 → 2.1 | 3.2 → 2.6 | 3.2 → 2.4 |
| `nested` | 2.1 → 1.6 | 1.9 → 1.4 | 2.7 → 2.1 | 3.6 → 2.9 | 2.2 → 1.7 | 2.7 → 2.1 | 4.6 → 3.4 |
| `scaled` | 1.8 → 1.6 | 1.6 → 1.4 | 2.2 → 2.0 | 2.8 → 2.6 | 1.9 → 1.7 | 2.3 → 2.1 | 2.2 → 1.9 |

Cells have the lower mean in every column, before rounding, and the tree's fitter was deleted. They lose in two places. The p99 is higher on some data:
at 50 ranges, 8 against 6 on `dirichlet`, and at k = 200, 17 against 9 there and 23 against 20 on `nested`. And at 12 ranges, a quarter
of the fitted count, they are up to 7% worse on `uniform`, `dirichlet` and the sentences.

Fitted for 200 ranges, `embedding` has 29.2 / 86 against 40.5 / 103. With a sample of 5,000 rows it has 13.2 / 32 against 14.9 / 31, and the
largest tile is 1.27 times the mean against 1.65.

### Drift, with the real balancer

`benchmarks/fitted_layouts.py --drift`, on the ring model; mean / p99 within the true radius, at 50 ranges.

| Topics missing from the sample | `embedding`, planes | Cells | `topics`, planes | Cells |
|---|---|---|---|---|
| None | 13.5 / 29 | 11.2 / 23 | 2.4 / 8 | 1.9 / 8 |
| 10% | 14.0 / 29 | 11.5 / 24 | 2.5 / 9 | 2.0 / 9 |
| 50% | 16.6 / 33 | 13.9 / 28 | 3.2 / 10 | 2.7 / 10 |

With a sample of unrelated data and equal ranges, both are poor: 28.5 and 27.2 on `embedding`, 7.3 and 6.8 on `topics`.

## Cost

Bounding every cell tightly would take most of the time for cells that are far away. So a query first bounds each node by single
half-spaces, which finds the home range. Once it has a radius, it solves only the nodes within that. One solver serves cells, planes and
their combination, and old manifests: their fan-out is the same within 0.3%.

Both calls together, in µs, after evicting the L2 cache, on a busy machine:

| | Planes (0.5.0) | Cells | Ranges contacted by cells |
|---|--:|--:|--:|
| `topics`, 50 ranges | 18 | 13 | 1.9 |
| `embedding`, 50 | 17 | 32 | 12 |
| `embedding`, 70 unaligned | 58 | 77 | 19 |
| `embedding`, 200 | 61 | 181 | 29 |
| Sentences, 32 axes, 50 | 18 | 86 | 35 |

That is 3 to 7 µs for each contacted range, or about 1% of its cost. A key takes 0.6 µs, as before. A fit takes 12 to 55 CPU-seconds instead of 12 to 31,
and its first run compiles for 10 s more.
