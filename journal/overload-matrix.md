# The overload matrix

## Question

Within 10 s of its load falling back to what fitted, is a ring as fast as before, with the same leader and members? `benchmarks/overload_matrix.py` asks that of 5 real HTTPS peers, for each bottleneck and kind of request,
through `AsyncClient` and its retries. Its docstring has the method.

**Not in every case.** Of 45 cases, 30 pass, and 45 keep their term and members. See [10.476](bugs/bug-10.476-costly-reads-do-not-recover.md), [10.477](bugs/bug-10.477-bulk-writes-waste-cpu.md) and [10.478](bugs/bug-10.478-reads-on-full-links-recover-slowly.md).

| Bottleneck | Limit |
|---|---|
| cpu | Half a core for all peers, by a cgroup |
| link | 10 Mbit/s for each peer, each way |
| disk | One device for all peers, by a cgroup: 3 MiB and 400 writes a second, and 2,000 reads. The page cache is dropped twice a second. |
| memory | That CPU limit, and `--max-memory 450M`, against which the peak resident size is checked. It is no cgroup. |

## Results

Each row is the last run of its case, on 4 cores of a shared machine with a load average of 50 to 140. Several rings ran at once, and no run covers the whole table on the final code.

| Run | Rings at once | Code |
|---|--:|---|
| A | 2 to 4 | 0fa300a2 |
| B | 3 to 5 | With the client's connection slots, and an interim limit on handshakes |
| C | 2 to 3 | a84bdef3, the final one |

With 4 rings, the clients lacked CPU for small queries, and their calls outlasted their own timeouts. So those cases were run again in C, as far as time allowed; cpu `query` and `filtered_query` had failed beside 4 other rings.
*Goodput* counts only calls that succeeded completely, so it understates bulk writes. *Drain* is how long the burst's calls outlasted its 15 s. The observation ends after 18 s.

| Bottleneck | Kind | Run | Capacity, calls/s | Goodput | Burst calls | Other calls meanwhile | Drain, s | Recovery, s | Peak MiB | Term and members | Result |
|---|---|---|--:|--:|---|---|--:|--:|--:|---|---|
| cpu | `query` | C | 113 | 52% | 3187 overloaded, 706 ok, 489 unavailable | 363 ok, 346 overloaded, 87 unavailable | 5 | 6 | 242 | same | pass |
| cpu | `large_query` | C | 53.9 | 40% | 1569 overloaded, 301 unavailable, 207 ok | 266 ok, 132 overloaded, 36 unavailable | 7 | 8 | 247 | same | pass |
| cpu | `filtered_query` | C | 128 | 24% | 3129 overloaded, 1433 unavailable, 277 ok | 463 overloaded, 291 ok, 129 unavailable | 8 | 6 | 250 | same | pass |
| cpu | `query_batch` | C | 5.8 | 12% | 209 overloaded, 23 ok, 1 unavailable | 724 ok, 42 overloaded | 59 | 18+ | 262 | same | FAIL |
| cpu | `facets` | C | 30.2 | 15% | 927 overloaded, 202 unavailable, 46 ok | 154 ok, 132 overloaded, 6 unavailable | 8 | 18+ | 248 | same | FAIL |
| cpu | `single` | B | 171 | 109% | 6562 ok | 4249 ok | 41 | 18+ | 319 | same | FAIL |
| cpu | `small_batches` | B | 35.8 | 108% | 1339 ok, 25 overloaded | 1187 ok | 39 | 4 | 398 | same | pass |
| cpu | `default_bulk` | B | 1.67 | 50% | 38 ok, 14 outcome_unknown, 11 overloaded, 2 unavailable | 749 ok, 5 outcome_unknown | 71 | 18+ | 395 | same | FAIL |
| cpu | `long_rows` | B | 2.45 | 38% | 39 overloaded, 38 outcome_unknown, 18 ok | 619 ok, 3 outcome_unknown | 54 | 10 | 498 | same | pass |
| cpu | `deletions` | B | 24.3 | 67% | 478 ok, 438 overloaded, 14 outcome_unknown | 1276 ok | 57 | 2 | 422 | same | pass |
| cpu | `source_deletion` | B | 31.1 | 5% | 955 overloaded, 205 unavailable, 57 ok, 1 partial_deletion | 984 ok, 390 overloaded, 86 unavailable | 57 | 0 | 415 | same | pass |
| link | `query` | C | 226 | 67% | 6229 unavailable, 1715 ok, 452 overloaded | 1446 ok, 19 overloaded, 13 unavailable | 9 | 14 | 246 | same | FAIL |
| link | `large_query` | C | 13.4 | 37% | 394 overloaded, 55 ok, 51 unavailable | 158 ok, 28 overloaded, 10 unavailable | 8 | 18+ | 253 | same | FAIL |
| link | `filtered_query` | C | 201 | 63% | 5373 unavailable, 1368 ok, 734 overloaded | 1244 ok, 60 overloaded, 11 unavailable | 9 | 12 | 259 | same | FAIL |
| link | `query_batch` | C | 6.07 | 75% | 181 ok, 53 overloaded, 5 unavailable | 765 ok, 4 overloaded | 59 | 18+ | 264 | same | FAIL |
| link | `facets` | B | 10.6 | 302% | 413 ok | 192 ok | 0 | 0 | 251 | same | pass |
| link | `single` | B | 437 | 78% | 11264 ok, 4213 overloaded | 12377 ok | 53 | 0 | 290 | same | pass |
| link | `small_batches` | B | 8 | 107% | 309 ok, 3 overloaded | 654 ok | 43 | 0 | 310 | same | pass |
| link | `default_bulk` | B | 0.182 | 56% | 6 overloaded, 3 ok | 545 ok | 54 | 0 | 302 | same | pass |
| link | `long_rows` | B | 0.237 | 54% | 7 overloaded, 2 outcome_unknown, 2 ok | 563 ok, 1 unavailable, 1 overloaded | 55 | 0 | 303 | same | pass |
| link | `deletions` | B | 2.75 | 173% | 95 ok | 225 ok | 10 | 0 | 296 | same | pass |
| disk | `query` | C | 105 | 80% | 2883 overloaded, 1177 ok, 5 unavailable | 430 ok, 316 overloaded | 5 | 4 | 250 | same | pass |
| disk | `large_query` | C | 4.37 | 92% | 95 overloaded, 74 ok | 107 ok, 41 overloaded | 7 | 10 | 249 | same | pass |
| disk | `filtered_query` | A | 95.9 | 63% | 2282 unavailable, 666 overloaded, 568 ok | 692 ok, 1 overloaded | 8 | 8 | 250 | same | pass |
| disk | `query_batch` | A | 3.49 | 105% | 138 ok | 535 ok | 44 | 0 | 257 | same | pass |
| disk | `facets` | A | 6.15 | 4% | 202 overloaded, 35 unavailable, 1 ok | 127 ok, 37 overloaded | 8 | 18+ | 253 | same | FAIL |
| disk | `listing` | A | 235 | 81% | 7422 ok, 844 overloaded, 19 unavailable | 6414 ok, 468 overloaded, 10 unavailable | 52 | 0 | 335 | same | pass |
| disk | `single` | A | 921 | 72% | 22785 ok, 9628 overloaded | 24160 ok | 49 | 14 | 325 | same | FAIL |
| disk | `small_batches` | A | 19.1 | 80% | 508 ok, 216 overloaded | 1047 ok | 51 | 2 | 333 | same | pass |
| disk | `default_bulk` | A | 0.521 | 71% | 12 ok, 9 overloaded | 624 ok | 60 | 0 | 338 | same | pass |
| disk | `long_rows` | A | 0.746 | 61% | 17 overloaded, 14 ok | 606 ok | 58 | 0 | 354 | same | pass |
| disk | `deletions` | A | 11.6 | 99% | 404 ok, 36 overloaded | 737 ok | 44 | 0 | 353 | same | pass |
| disk | `source_deletion` | A | 80.1 | 131% | 2852 ok | 1535 ok | 24 | 0 | 347 | same | pass |
| memory | `query` | A | 161 | 11% | 5408 unavailable, 155 ok, 27 overloaded | 626 unavailable, 349 ok, 7 overloaded | 8 | 14 | 240 | same | FAIL |
| memory | `large_query` | B | 49.9 | 59% | 1345 overloaded, 298 ok, 265 unavailable | 333 ok, 59 overloaded, 23 unavailable | 8 | 8 | 253 | same | pass |
| memory | `filtered_query` | A | 129 | 9% | 3207 unavailable, 1558 overloaded, 141 ok | 469 overloaded, 230 unavailable, 197 ok | 8 | 8 | 250 | same | pass |
| memory | `query_batch` | A | 8.79 | 3% | 354 overloaded, 7 ok | 679 ok, 184 overloaded | 60 | 18+ | 257 | same | FAIL |
| memory | `facets` | A | 29.9 | 13% | 855 overloaded, 263 unavailable, 44 ok | 152 overloaded, 142 ok, 10 unavailable | 8 | 18+ | 261 | same | FAIL |
| memory | `listing` | B | 44.6 | 79% | 1244 ok, 446 overloaded, 6 unavailable | 1806 ok | 55 | 0 | 272 | same | pass |
| memory | `single` | B | 159 | 86% | 5245 ok, 704 overloaded, 12 unavailable | 4761 ok | 51 | 4 | 319 | same | pass |
| memory | `small_batches` | B | 27.3 | 139% | 1039 ok | 734 ok | 23 | 0 | 317 | same | pass |
| memory | `default_bulk` | B | 1.42 | 62% | 38 ok, 16 overloaded, 4 outcome_unknown, 2 internal | 751 ok | 72 | 12 | 372 | same | FAIL |
| memory | `long_rows` | B | 2.05 | 65% | 50 ok, 16 outcome_unknown, 15 overloaded | 665 ok, 1 outcome_unknown | 61 | 2 | 374 | same | pass |
| memory | `deletions` | B | 20.7 | 89% | 366 ok, 27 insufficient_storage, 2 outcome_unknown | 571 ok | 20 | 18+ | 365 | same | FAIL |
| memory | `source_deletion` | B | 3.69 | 297% | 143 ok | 141 ok | 0 | 0 | 366 | same | pass |

Not in these runs: cpu `listing`, link `listing`, link `source_deletion`, and text queries.

The failures of cpu and disk `single`, and of memory `query` and `deletions`, were not diagnosed or run again. The first had recovered at once in two earlier runs.

## What it found

| Case | Before | After | Bug |
|---|---|---|---|
| cpu `single` | 1% goodput, and an election | Over 100%, no failed call | [10.470](bugs/bug-10.470-handshakes-sustain-overload.md) |
| disk `single` | Stalls of up to 10 s | Up to 4 s, on a disk half as fast | [10.471](bugs/bug-10.471-merges-delay-log-syncs.md) |
| cpu `listing` | 9% | 69% | [10.472](bugs/bug-10.472-read-retries-outlast-overload.md) |
| disk `query` | 2%, and a handover | 87% | [10.473](bugs/bug-10.473-cold-reads-sustain-overload.md) |
| link `default_bulk`, `long_rows`, `large_query` | A handover | None | [10.474](bugs/bug-10.474-reads-cause-handover.md) |
| link `single` | 66% | 91% | [10.475](bugs/bug-10.475-overdue-writes-share-no-entry.md) |

These are single runs during the work, with other limits in some cases, and other changes between them.

## Decisions and wrong guesses

- **A waiting write is load.** A burst leaves the clients up to 52 s of work that they have promised to try. No scheduler saves it and is idle too, so for calls with a timeout of 60 s, the 10 s count from the end of the burst's last call.
  Serving the newest call first would hide that from new calls, but starves some callers of a closed loop.
- **Connections were the main amplifier, not requests.** Three designs for the listener failed in turn; 10.470 has them.
- **A load of 40% need not fit.** With one entry peer, it took 97% of that peer's link. Each role now has a client for each peer.
- **The first criterion counted any later slow window,** so one blip after 16 s failed a ring that had recovered at once. Recovery now ends at the first 6 s without one, and the benchmark reports later ones apart. In this table, only disk `small_batches` had any: 6 s.
- **A killed voter still stops writes for 3.5 s.** A reset connection does not prove that the lease's holder has stopped: a firewall can send it to one side only.
