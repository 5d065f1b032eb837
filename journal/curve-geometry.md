# Exact distance bounds for key intervals

## Problem

A query skips a range whose lower bound exceeds the radius. A bound that is too high by one unit in
the last place loses a tie, and integer or duplicated data is full of ties on cell edges. The bounds
of all ranges are computed for every query, so they must also cost only microseconds.

Timings are from a shared 32-core AMD EPYC, at 16 dimensions, with warm caches.

## Agreement between cells and boxes

| Option | Outcome |
|---|---|
| Edge = `low + cell * step`, bound reduced by an epsilon | Only reasoned about. The epsilon depends on the bounds, and is hard to justify for bounds such as 1e9 .. 1e9 + 0.001. |
| Edges define the cells; the encoder corrects its estimate in a loop | Only reasoned about. It adds a branch to the encoder, and the loop is long when many edges round to one value. |
| **The quantiser defines the cells; edges are found by bisection over float32** | Exact by construction for any monotonic quantiser. Edges are float32, which halves the box array. |

Bisection makes a box cost 3 to 6 µs, Python included. That is 5.3 ms for a map of 200 ranges, and
0.9 ms to rebuild the array when the boxes are cached. The worst case, an interval between two
arbitrary keys, had 266 boxes and took 1.1 ms.

The quantiser divides by `high - low`. Multiplying by a precomputed scale is faster, but the scale
overflows for very narrow bounds, and `0 * inf` is NaN.

The bound needs no epsilon either, because it repeats the index's operations in the same order. A test
places a descriptor on the nearest corner of a box and requires bit equality.

## Computing all bounds

Microseconds per query, best of three passes in one run, on `topics` ranges:

| Ranges | Boxes | NumPy | Kernel with an insertion sort | Box distances alone | `argsort` alone |
|---|---|---|---|---|---|
| 100 | 428 | 49 | 9.3 | 3.3 | 3.8 |
| 200 | 934 | 48 | 14.9 | 2.9 | 6.4 |
| 800 | 4,298 | 189 | 131 | 10.2 | 33 |
| 200, cut at exact counts instead of short prefixes | 5,611 | 211 | 29 | 14.9 | 8.3 |

The guess that sorting inside the kernel would beat a second call into NumPy was wrong: the sort was
most of the kernel. The kernel now only computes bounds, and with `argsort` takes 5 to 8 µs for
100 ranges and 10 µs for 200. Boxes are stored by axis, so the loop is vectorised across boxes
without reordering any sum. A trie of boundaries would visit fewer boxes; it was not built, because
at most 3 µs is left to gain.

## The encoder

Skilling's transform is a chain of 256 dependent steps per point. The encoder runs each step across a
block of 256 points, with masks instead of branches: 0.10 to 0.16 µs a point, and about 10 µs for a
call with one point. Axes are limited to 32 bits, so that a cell fits one SIMD lane; below 8 dimensions
the rest of the index is zero.
