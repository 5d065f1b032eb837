# The layout of wide vectors

## Problem

At 384 dimensions no bound excludes a range, so an exact query searches all of them. The layout still decides which range gives
the first radius, and what `max_ranges` finds. It is in every credentials file, and every machine must derive the same keys from it.
0.5.0's fitter needed 84 GiB at this width.

## Cells

1,038,766 all-MiniLM-L6-v2 embeddings of package summaries; one fit on 100,000; 200 equal ranges. A figure is the percentage of the top 20 in the
first 16 ranges, for 1,000 held-out rows / 120 model-written queries. The standard errors are about 0.5 and 0.8.

| Option | |
|---|---|
| Spherical k-means, 1,024 cells, ordered by nearest-neighbour links | 91.1 / 96.1 |
| Euclidean k-means | 90.1 / 95.6 |
| Spherical about the sample's mean, which also suits `l2` | 91.1 / 95.7 |
| That, on rows averaged with their 4 neighbours | 91.1 / 95.9 |
| That, whitened to the power 0.25; 0.5 | 91.5 / 96.6; 89.0 / 96.2 |
| That, with 2,048 cells | 91.6 / 96.2 |
| **That, ordered by each row's next two cells, with 8-bit weights** | **91.3 / 96.4** |
| The same, with links weighted by the cells' scores | 91.0 / 96.3 |

Nothing gains more than the noise, so the simplest was kept. Links between a row's best cells need no neighbour search, which for 100,000 rows
costs ten times the rest of the fit. The guess that the order needs true neighbours was wrong.

Ranges are ranked by the sum over their cells of exp(sharpness × score). Between 15 and 50 per unit of cosine the result changes by 0.5, so the
sharpness is not stored: it is 3.5 over the standard deviation of the query's scores.

`benchmarks/range_ranking.py`, with other held-out rows:

| Ranges searched | 1 | 2 | 4 | 8 | 16 | 32 |
|---|--:|--:|--:|--:|--:|--:|
| Held-out rows | 55.0 | 71.7 | 81.1 | 87.7 | 92.3 | 95.2 |
| Model-written queries | 78.3 | 89.2 | 93.2 | 94.8 | 96.1 | 97.6 |
| Held-out rows, without a sample | 12.4 | 18.9 | 26.9 | 38.1 | 52.2 | 68.2 |
| Model-written queries, without a sample | 16.8 | 23.8 | 34.2 | 48.3 | 63.0 | 79.4 |

The misses belong to queries that resemble nothing: by fifths of the similarity of their 20th result (0.51 to 0.82), held-out rows find 80, 89, 94, 95 and 99%.
Their results do lie in 16 ranges, so the limit is what 1,024 centres reveal about a range. Finer summaries would have to come from the ranges themselves.

## Size

| | Plain float32 | Stored | How |
|---|--:|--:|---|
| Rotation, 384 dimensions | 590 KB | 75 KB | Householder reflections of one byte a coordinate |
| Rotation, 1,024 | 4.2 MB | 529 KB | |
| 1,024 cells, 384 | 1.6 MB | 401 KB | One byte a weight, on one scale |

A matrix of bytes would not be orthogonal, and the search's proof needs that. A product of reflections is, however they are rounded. Each is
computed after the earlier ones have been rounded, and the first 64 axes keep 99.99% of their variance. Decoding takes 9 ms, or 0.2 s at 1,024.
A credentials file has 640 KB at 384 dimensions, and 2.1 MB at 1,024.

## Keys

CPU for one 384-dimension row, on a machine so busy that `sgemm` reached 49 GFLOPS:

| | µs |
|---|--:|
| All scores in float64, vectorised across cells | 46 to 91 |
| **16-bit integer estimates, then float64 for the cells within the margin** | **34** |
| Only the estimates: 16-bit; float32; float32 for four rows at once | 30; 26; 15 |
| BLAS, for 1, 8 and 256 rows | 49, 55, 16 |

Integers make the margin a one-line proof, without an argument about underflow. Four rows at once would halve the cost of bulk writes' keys,
which is about that of parsing their JSON; it was not built. Ranking 200 ranges takes 47 µs.

The fit takes about 20 CPU-seconds for 100,000 rows of 384 dimensions, and keeps one more copy of the sample.
