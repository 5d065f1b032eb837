# Scanning wide vectors

## Problem

At 384 dimensions no box or ball excludes a block, and the vectors are too large for memory. A prototype showed that staged 4-bit codes with
error norms give exact results from about 70 bytes a row. It held the float32 vectors in memory, had one global margin, and knew no deletions,
filters or segments. The aim was 0.1 of faiss flat's CPU at 250,000 rows, which the prototype met on a Xeon (0.065).

## Method

250,000 all-MiniLM-L6-v2 embeddings of package summaries in six segments, held-out rows as queries, k = 20, and caches evicted before each
query. Variants took turns in one process. The AMD EPYC (Zen 4) machine had a load of 30 to 50 on 32 threads, and faiss took between 20 and 42 ms.

## Roofline

The share of rows that a bound cannot exclude, counted offline with 0.1 for the codes' errors in the squared distance:

| Leading axes | 64 | 96 | 128 | 192 |
|---|--:|--:|--:|--:|
| Rows | 35% | 11% | 2.5% | 0.2% |

The survivors of the first stage are spread over 70% of the 32-row leaves. So a search reads 2.1 *tiles* of 1,088 bytes for each leaf:
18 MB, or 0.047 of what faiss reads. A tile takes 60 ns as a pure stream, and its arithmetic 45 to 70. If those overlapped, the scan would
take 1.1 ms. They do not, and it takes 2.5 to 3. Fewer bits on more axes, or a first stage of 96 or 128 axes, come out within 10% on paper.

## Each change's own gain

| Change | Effect on a home search |
|---|---|
| Dropped: reading one word of each line, 1 to 8 tiles ahead | 7 to 40% slower. Those loads block the arithmetic. |
| Dropped: the first two stages interleaved, and always both read | No change |
| Dropped: stages of 96 axes | 13% slower |
| Summing runs of 64 leaves in a short loop, and then scoring them from the cache | Scan 3.4 to 2.9 ms |
| Dropped: clustering by the norm of the tail too | 1 to 6% more tiles. The guess was 7% fewer. |
| The last stage refines the first one's error, if its own axes have little variance | 206 to 104 vectors read |
| That, with candidates chosen and the query rotated in kernels, and fewer calls | Time outside the scan 2.6 to 1.4 ms |
| Dropped: spans of 32 blocks in a shared pass, to fit the L2 cache | No change |

A microbenchmark explained the first two. The scoring loop streams at 88 ns a tile while it uses one table of factors, and at 180 ns if it
alternates between two, or if 40% of the tiles are skipped. The hardware prefetcher seems to follow each load instruction's stride, and loses it.
Only a loop of a few instructions gets the memory's bandwidth whatever the pattern.

Reading a vector from the page cache and verifying it takes 4.8 µs with cold caches, so the reads were a sixth of a search before the refinement.

## Result

`python -m benchmarks.wide_search`, through the table and its files: CPU ms a query, as the median and range of five passes.

| 250,000 rows of 384 dimensions | CPU ms a query | Recall % |
|---|--:|--:|
| topicring | 4.92 (4.67 to 5.36) | 100.0 |
| topicring, 32 a pass | 3.17 (2.74 to 6.21) | 100.0 |
| topicring, with a radius | 3.57 (3.33 to 3.94) | 100.0 |
| topicring, with a radius, 32 a pass | 1.89 (1.76 to 1.92) | 100.0 |
| faiss flat | 37 (34.9 to 41) | 100.0 |
| Qdrant Edge, exact | 37.3 (32.9 to 40.8) | 100.0 |
| Qdrant Edge, HNSW | 1.69 (1.59 to 2.13) | 96.5 |
| Qdrant Edge, HNSW, ef 512 | 5.4 (4.99 to 5.9) | 99.5 |

That is 0.13 of faiss. In other runs, when faiss took 25 to 28 ms, it was 0.17 to 0.21. Without a sample, 100,000 rows took 5.1 ms, or 0.38 of faiss.

A row takes 299 bytes of memory, of which the structure has 214. Building takes 10 µs a row. A load in batches of 1,000
takes about 100 µs a row, because each merge builds the structure again.

**The aim of 0.1 is missed for a single query.** On this machine faiss streams about twice as fast as on the Xeon, while the scan is
no faster. The prototype took 3.8 ms here, with its vectors in memory. Not built:

- Later stages stored by row. They are a fifth of the tiles, and hold few survivors; that might save 10%.
- Five stages instead of six when the first is refined, which would give 265 bytes a row. The structure's size would then depend on the data.
- Keeping a source's codes in a merge. The rotation could be skipped only by keeping its blocks too.

## Other decisions

| Decision | Reason |
|---|---|
| Margins for each block, and long rows in blocks of their own | With the prototype's global margin, one row of norm 10^6 makes every search read every vector. |
| The radius shrinks by reading likely hits, not by upper bounds | Upper bounds are 0.17 too high in squared distance, and do not hold for deleted rows. A guessed radius with a second scan was considered, and needs two paths. |
| Each query freezes its own deletion marks; a pass shares only codes | Freshness then does not depend on the pass. Queries share one copy until a row is deleted. |
| Pending writes are checked after the scan | The radius is unknown before it. Waiting for all of them would add a commit to each query beside writes. |

Without the float32 margin 10 tests fail, and without the query's rounding 3.
