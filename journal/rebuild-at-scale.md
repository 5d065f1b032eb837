# The rebuilt storage, writes and queries, on larger rings

Each part was first measured by itself, on at most 25 peers of a busy machine. These are the first runs of all of them together.

## 200 peers

`benchmarks/one_machine.sh` with 10 groups of 20, 2.5M `embedding` rows, a sample of 30,000, and one load generator for both releases.
A quiet 32-core Zen 3 machine; 3 alternating runs each; median (range). None of the checked answers was wrong, and no query was missed.

| 600 queries and 100 writes a second | 0.5.0 | 54a0b1ca |
|---|--:|--:|
| CPU above idle for each query, writes included, ms | 5.57 (5.56 to 5.88) | 5.03 (4.94 to 5.35) |
| Query p50; p99, ms | 3.78; 6.69 (6.56 to 7.01) | 3.39; 6.43 (6.08 to 6.50) |
| Write p99, ms | 11.9 (11.6 to 11.9) | 62 (61 to 63) |
| Peers contacted | 5.49 | 5.23 |
| Bulk load, rows a second | 91,000 (87,000 to 118,000) | 68,000 (64,000 to 108,000) |
| Largest peer after the load, MiB | 93 (91 to 98) | 115 (110 to 125) |

The write latency is that of [batching](write-batching.md), which saves little CPU at 10 writes a second for each group.

An earlier commit, a732a2a7, took 5.6 ms of CPU a query without writes in the same set-up, against 3.5. On a busy Zen 4 machine it took 3.3 against 4.8.
The first guess was a kernel that needs AVX-512, but the search and the bounds were as fast when compiled for Zen 3. The later commit no longer shows it, and the cause was not found.
At that commit, 1,000 harvested rows a second cost 1.2 cores above idle (1.0 to 1.3) against 1.4 (1.4 to 1.6). Each batch put 75 rows in each range, not the 15 of a ring of 50 ranges.

## 1,000 peers: out of memory

54a0b1ca loaded 12.5M rows into 1,000 peers on a machine with 125 GiB, where 0.5.0 needs about 90. As the load ended, anonymous memory
reached 123 GiB, the kernel killed 65 processes, and the run failed. No query figure was measured.

The private memory of one peer, in MiB, while 250,000 tiny rows arrive in batches of 500 (one run each):

| | Empty | Peak in the load | Its end | Peak afterwards | 25 s later |
|---|--:|--:|--:|--:|--:|
| 0.5.0 | 18 | 104 | 84 | 121 | 73 |
| 54a0b1ca | 19 | 134 | 89 | 157 | 74 |

So the likely cause is the merge that follows a load. A range of that size is one segment, all its rows are copied at once, and
`merge_segments` also holds their uncompressed payloads and a scratch buffer of the same size. Every peer starts that merge within the same few seconds.

| Change | Result (`benchmarks/bulk_load.py`, one run each) |
|---|---|
| A merge decodes one inline payload at a time | One peer's peak fell from 157 to 126 MiB. 0.5.0 has 113 by the same method. |
| Two segments instead of one, which would halve the copy | Rejected: with evicted caches, a search of 250,000 `embedding` rows took 354, 393 and 434 µs in 1, 2 and 3 segments. |
| Each member delays that merge by up to 16 s at random | The highest mean of 20 peers after the load is 91 MiB, which is the level at its end. 0.5.0 has 87. |

The guess that the steady 73 MiB were mostly waste was wrong. They are 19 of the empty peer, 6 of pages that it has stopped sharing with its parent, 39 of the table, 7 of deduplication records,
which expire, and 2 others.
