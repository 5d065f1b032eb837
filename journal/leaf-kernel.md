# Leaves of 16 rows for short vectors

## Problem

The search kernel was a third of an `embedding` query's CPU. Most of a query's calls go to neighbouring ranges and return
nothing, yet each scanned about a third of the range's 256-row blocks. A prototype with 16-row leaves took 0.44 of the time on a
Xeon, but used hand-built LLVM IR for its prefetches and vectors. The product may use only plain numba.

## Method

Ranges of about 275,000 rows from a fitted ring of 10M, each as one segment plus four of 4,000, 1,000, 300 and 60 rows. A *home*
search has no radius, and a *neighbour* search has the home range's. `text16` and `text32` are 1M real sentence embeddings, projected,
in four ranges. All variants were loaded into one process and took turns on each search, with the table, the scratch space and the code
evicted from the caches. Every answer was compared. The AMD EPYC (Zen 4) machine had a load of 30 to 50 on 32 threads, so only ratios
within a run count.

## Roofline

| Measured on that machine | |
|---|--:|
| A dependent cache miss | 160 ns |
| A cache line among many independent ones, in runs of 1 to 16 lines | 12 ns |
| The same in 4 KiB runs; in a long stream | 8.5; 3.5 ns |
| An instruction, on a shared core | About 0.2 ns |

A line thus costs 60 instructions. A load blocks retirement, so without a prefetch instruction the two add up instead of overlapping.
An `embedding` neighbour search now reads about 4,500 lines, which is 54 µs, and its arithmetic takes 45 µs. The call's own cold code
adds about 20. It measures 116 µs. 0.5.0 read 14,000 lines, but in runs of 40, and so paid only about twice as much for them.

## Which bound

Counted offline: the percentage of a range's nodes that an `embedding` neighbour search cannot exclude.

| Rows in a node | 8 | 16 | 32 | 64 | 256 | 1,024 |
|---|--:|--:|--:|--:|--:|--:|
| Exact box, kd-tree | 1.6 | 4.2 | 7.8 | 12.2 | 23.3 | 37.3 |
| 8-bit box within a block of 1,024 | 1.8 | 4.4 | 8.2 | 12.8 | | |
| 4-bit box within a block of 1,024 | 3.3 | 7.1 | 11.6 | 16.3 | | |
| Ball, kd-tree | 8.3 | 16.5 | 27.8 | 41.7 | 70.7 | 90.8 |
| Ball, 2-means tree | 5.3 | 11.2 | 20.2 | 32.2 | 61.4 | 84.8 |

A ball beside the box gains 2%, and a rotation to the range's principal axes 5%. The guess that 4-bit boxes lose little was wrong: they
pass 62% more leaves than 8-bit ones. But 8-bit boxes are twice as large, and the boxes already were 40% of the bytes.

The way out was that a query needs few of a box's sides. If the query is on the low side of a block, the leaves' high sides hardly matter,
and if it is near the centre, neither does. So each side of all 64 leaves is one cache line, which is read only if the query is within
a share of the extent from that side:

| Share | Sides read | Leaves | Lines, with 2 a leaf |
|---|--:|--:|--:|
| All 4-bit boxes | 1,536 lines | 1,100 | 3,740 |
| 0.25 | 811 | 1,133 | 3,078 |
| 0.33 | 1,021 | 821 | 2,662 |
| **0.4** | 1,230 | 672 | 2,574 |
| 0.5 | 1,537 | 601 | 2,739 |
| A stored percentile of each side's edges | 1,015 | 626 | 2,268 |

## Each change's own gain

Time against 0.5.0 in the same run, on `embedding`. Each row includes those above it, unless it was dropped.

| Change | Neighbour | Home |
|---|--:|--:|
| 4-bit leaf boxes and rows, scored by one 16-bit routine. Separate runs. | 0.73 | 0.84 |
| Row codes without masks, and coefficients for each block instead of each branch. Only the second stayed. | 0.82 | 0.97 |
| Dropped: the same with blocks of 512; of 256 rows | 0.93; 1.13 | 1.05; 1.26 |
| Dropped: prefetching only a leaf's first line, with blocks of 512 | 1.07 | 1.27 |
| 8-bit sides that face the query | 0.68 | 0.89 |
| Their constants in float32, `tzcnt` for masks, a cheaper sort of the blocks, and scratch space without reference counts | 0.61 | 0.81 |
| A stored one-byte norm for each row: 48 operations a leaf instead of 76 | 0.61, from 0.64 | 0.84, from 0.92 |
| A search with a radius takes a whole branch in its first round | 0.60, from 0.62 | 0.82, from 0.83 |
| Dropped: no prefetch in dense blocks; prefetching 96 leaves at a time; a share of 0.46 | No change | No change |

At 32 dimensions boxes exclude little, and the cost of a scanned row decides. The kernel without stored norms took 1.24 times as long as
0.5.0 there. Norms brought that to about 1. Scoring both halves in one loop gained 10%, and streaming a block that is nearly all needed 8%.

## Result

µs, and the ratio to 0.5.0: the median and range of three runs.

| Data | Home | Ratio | Neighbour | Ratio |
|---|--:|--:|--:|--:|
| `embedding` | 289 | 0.77 (0.75 to 0.79) | 111 | 0.59 (0.59 to 0.61) |
| `topics` | 169 | 0.82 (0.80 to 0.84) | 50 | 0.68 (0.67 to 0.68) |
| `blob` | 141 | 0.84 (0.83 to 0.88) | 40 | 0.82 (0.82 to 0.83) |
| `uniform` | 223 | 0.70 (0.68 to 0.75) | 89 | 0.61 (0.60 to 0.64) |
| `sphere` | 189 | 0.81 (0.79 to 0.84) | 55 | 0.89 (0.84 to 0.90) |
| `text16` | 215 | 0.74 (0.74 to 0.76) | 105 | 0.70 (0.67 to 0.71) |
| `text32` | 604 | 0.83 (0.81 to 0.94) | 397 | 0.89 (0.87 to 0.99) |
| `embedding`, k = 200 | 654 | 0.82 (0.81 to 0.86) | 182 | 0.62 (0.62 to 0.66) |
| `topics`, k = 200 | 380 | 0.80 (0.75 to 0.80) | 63 | 0.66 (0.61 to 0.67) |
| `text32`, k = 200 | 1055 | 0.71 (0.69 to 0.72) | 799 | 1.00 (0.94 to 1.02) |
| `embedding`, queries far from the data | 466 | 0.89 (0.87 to 0.93) | | |
| `topics`, queries far from the data | 320 | 0.73 (0.71 to 0.74) | | |
| `text32`, queries far from the data | 875 | 0.90 (0.90 to 1.00) | | |

With the range in 8 key-disjoint segments, visiting the nearest branch of all segments first took 0.55 of 0.5.0's time for a `topics` home
search, and 0.82 for `embedding` (one run). Compiled for AVX2, `embedding` took 0.56 as a neighbour and 0.74 at home (one run).

| At 16 dimensions | 0.5.0 | Now |
|---|--:|--:|
| Structure, bytes a row | 14.5 | 15.1 |
| Building, ns a row | 275 | 265 |

Four more levels of the tree cost nothing, because the choice of an axis and the encoding are now vectorized. Compiling the search takes
19 s, and the build 9 s.

The aim of 0.5 for a neighbour is missed. What remains is mostly the missing prefetch instruction: with the arithmetic hidden behind the
misses, the search would take about 0.4. A bound on each row's own error would halve the exact checks of `topics` and `blob` (700 and 1,700
at home), for one more byte a row; that was only estimated.

## What plain numba needed

- A loop of 16 iterations is unrolled into scalar code unless its body is long, or it is a reduction.
- The high half of a 16-bit product became one instruction only as a function of its own. Inline, it stayed 64 bits wide, and took four times as long.
- LLVM turns a loop that shifts a mask to zero into `tzcnt`.
- It turns a plain sum of scattered words into vector gathers, or into long sequences of inserts. `3 * sum + word` prevents that.
- `:=` in a condition fails numba's type inference.

## The margins are needed

| Removed | Tests that then fail |
|---|--:|
| The rounding slack of the scores | 21 |
| The relative margin of the leaves' limit | 9 |
| The reduction of an edge's step | 3. At first none: the test's blocks began at 0, where that subtraction is exact. |
| The margin for underflow | 1 |

## One traversal for filters

The filtered search was a second compilation of the traversal, which tested payloads inside it. Payloads are now on disk, so the kernel never
reads one. A filtered search pages through the nearest rows with the cursor that `after` already needed, and tests them in order.

## On a processor where arithmetic dominates

On a Xeon (Emerald Rapids), a neighbour search took 124 µs cold and 89 µs when repeated at once. So the misses, which had guided
the design, were a third of it. Sampling instruction addresses gave the rest. These runs use 12 ranges of a fitted ring of 12.5M `embedding`
rows, each in 6 copies so that caches stay cold. The two versions shared one core, and every answer was compared.

| µs of a mean search; separate runs, which differ by 15% | Before | After |
|---|--:|--:|
| Reading edges; reading leaves | 16; 26 | 11; 20 |
| Selecting leaves | 24 | 12 |
| Scoring rows, and counting those that pass | 29 | 15 |
| The frames of the blocks | 9 | 5 |
| **Atomic reference counts** | 21 | 8 |

| Change | Neighbour | Home |
|---|--:|--:|
| No call that takes the state inside a loop over blocks; on two cores | 0.83 | 0.88 |
| All: also 16-bit gaps, a minimum for each leaf instead of stored scores, and a heap that calls out only on a tie | 0.79 to 0.83 | 0.79 to 0.82 |
| The same, with warm caches | 0.71 to 0.76 | 0.73 to 0.77 |

The first row was measured on separate cores, whose siblings were unequally busy, so the split between the two is uncertain.

- numba counts references for every struct and array that a function receives, also if it is inlined, unless it can prove the pair redundant.
  A call on a rare branch defeats that proof.
- The high half of a product with a widened byte was computed in 32-bit lanes, with 512-bit instructions. A low product and a shift
  stay in 16 bits. They round down by more, and 9% more rows get the exact check.

**Moving the query gains little.** A neighbour's rows lie in its cell, and on the unit sphere. So a search around another centre, with
another radius, finds the same rows. We expected the query's projection onto the cell to exclude most leaves. Counted with exact boxes, of 15,600 leaves:

| Centre | Blocks | Leaves |
|---|--:|--:|
| The query | 107 | 875 |
| Halfway to its projection; the projection | 88; 93 | 834; 1,075 |
| 1.25 times the query | 107 | 727 |
| The best of 20 centres for each box | 74 | 584 |

The third would save about 2% of a query, and would make the kernel depend on unit lengths. It was not built.
