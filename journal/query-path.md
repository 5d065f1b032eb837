# One query path

## Problem

On sentence embeddings a query contacted 15 peers and cost 7.3 ms of CPU, and the target is 0.65 times that (0.7 for `topics`).
0.5.0 already makes the fewest system calls. The interpreter took 44% of the CPU, at about 120 ns a bytecode instead of the 10 ns
of a warm loop: every process that wakes runs its code and touches its objects with cold caches. There were also two planners, one
for plain queries and one for options and batches.

## Method

`benchmarks/query_cpu.py` runs two rings side by side on the same cores with the same queries, and pairs their windows. The machine
had a load average of 30 to 60 and up to 20% of steal time. Ratios moved by 10% between starts, so no single change below is resolved
by time. Each therefore has a count, from `sys.settrace` in every peer of a ring of 10 with 2 ranges, for queries that need both.

## What earlier prototypes showed

They ran inside real peers, 200 on 8 cores, and skipped three-clock leases, hedges and fair admission.

| Ratio to 0.5.0 | `topics` | `embedding` |
|---|--:|--:|
| HTTP alone; the coordinator alone; the replica alone | 0.93; 0.88; 0.96 | 1.05; 1.01; 0.91 |
| All three | 0.67 | 0.86 |
| With the leaf kernel | 0.62 | 0.59 |
| An interpreted program with no logic, and that kernel | 0.47 | 0.54 |

They found nothing in forwarding to the home range (1.10; 1.02), chains of ranges (1.04; 1.08), or merging undecoded hits.

## Changes

Each row adds to the one above.

| For one query of 2 calls | Distinct functions | Python calls | Bytecodes |
|---|--:|--:|--:|
| 0.5.0, which contacted 2.2 peers | 120 | 204 | 7,441 |
| One planner, with `max_ranges` and `explain`, on the new table and kernel | 126 | 211 | 7,612 |
| Transport: slots, no generic step for a single record, no `hasattr` on a known reply type | 124 | 194 | 7,367 |
| Coordinator: each range's partners and links cached; no interval set while all answers are whole ranges | 111 | 166 | 6,491 |
| HTTP: a repeated head skips llhttp and routing; the body is decoded once | 93 | 153 | 6,286 |
| The replica's attempt in one function, and the start and end of a search merged; with cells, which rank twice | 80 | 130 | 6,034 |

The fence and clock-stop checks that were added after 0.5.0 run on timers, polls and writes. None is on a leased read's path.

- **The partner cache** is checked against the map's structure revision, and then against the identity of its route. Clearing it
  at each revision would have been simpler. But at 50% churn an hour, 1,000 peers change the map about once a second, and a peer
  that has 3 queries a second would have missed two times in three.
- **The head memo** is one template for each connection, with `%d` for the length. It exists only for bytes that llhttp has accepted
  as exactly one request. A table of whole heads would need an entry for each length, and each would be cold.
- **Pending writes are indexed.** A search used to make one kernel call for each unapplied write. While commits wait 4 s for a dead
  lease holder, that was hundreds for each search. Now the vectors of all small writes are in one buffer, and their deleted keys in one set.
- **One planner.** A filtered query is a subclass of the plan on the same callback path, and a batch drives many plans. Merging onto
  the batch path instead would have doubled the calls of a plain query. `max_distance` became the initial radius of a plain search.

### A third round on a local network

This had been rejected for its round trip. With under 1 ms to the partners, a round costs less than one call. Offline, on 12.5M
`embedding` rows in 50 ranges, with 1,500 queries:

| Second round | Ranges, planes | Ranges, cells | p99, cells | Rounds | Kernel work |
|---|--:|--:|--:|--:|--:|
| All within the radius | 14.97 | 12.30 | 28 | 1.97 | 2,399 |
| The nearest 3, from 10 ranges on (8 for planes) | 13.90 | 11.55 | 24 | 2.57 | 2,275 |
| **The nearest third** | 13.79 | 11.50 | 24 | 2.57 | 2,302 |
| The same from 6 ranges on | | 11.45 | 24 | 2.78 | 2,295 |
| One range at a time, the floor | 13.73 | 11.43 | 24 | 11.43 | 2,207 |

The net gain is an estimated 5% of the CPU. It was not timed in a ring.

## Result

| CPU per query, against 0.5.0 | Ratio |
|---|---|
| `embedding`, 2 × 100 peers, 8 contacted; after the replica's change, before the leaf kernel and cells | 0.84 (0.78 to 0.94) |
| `embedding`, 2 × 10 peers, 1.8 contacted; all changes | 0.89 (0.86 to 0.91) |
| `topics`, 2 × 10 peers, 1.1 contacted; all changes | 0.91 (0.69 to 0.99) |
| The same before the last merge | 0.91 (0.84 to 0.99), and 0.76 by `perf` after another start |
| The same with k = 200; queries far from all data; 5 repeated queries | 0.91; 0.83; 0.89 |
| The same with a third filtered to 2.5% of the rows | 1.05 (0.62 to 1.79) |

Both targets are missed in these rings, in which the entry's fixed cost is half of a query and cells save no call. By `perf`, with idle
CPU, the small `embedding` ring went from 2,418 to 2,152 µs: the interpreter from 1,086 to 968, the kernels from 539 to 428, and Linux, libc,
uvloop, msgspec and OpenSSL from 730 to 718.

The worst workload is the filtered one, at about 5 ms for each filtered query. A filter of that selectivity exceeds a replica's slice,
so it builds a mask in the worker thread for every query. The coordinator's part is small. A crowd that repeats queries costs no more
than fresh ones, so no cache was built.

With evicted caches, these steps of a query remain, in µs: the response's JSON 67, encoding hits 42 (of which about 25 to unbox a typed
list), the vector 20 to 40, the hedge timer 25, the response's head 18, decoding the body 17. The rest is flat, at 3 to 7 for each function.

## Wrong guesses

- We expected the prototypes' 0.67 for `topics`. They ran about 12 functions at the entry. A path with hedges, leases, fair admission
  and one planner has about 60.
- A third fewer functions cut the interpreter's time by only 11%. It follows the bytecodes, which fell by 19%: merging functions keeps their
  bytecodes and their data. Only work that no longer runs counts.
- `omit_defaults` does not shorten a msgspec struct that is encoded as an array. A new last field of `Query` would have been refused by
  0.5.0, so the coordinator's own options are in a subclass.
- Encoding the response with `zip` and one call for all distances gained 7 µs of 67, and was not kept.

## Not tried

Fewer readers for each range would keep their caches warm: one reader gave 0.78 in a prototype. It needs about 500 calls a second
for each reader, and so a link from every coordinator to one or two members.

## At 1,000 peers

With 6M `embedding` rows on a 32-core Xeon, 3,000 queries a second took 14.9 cores above idle, at 12.5 peers a query.

| Interpreter | Kernels | Linux | OpenSSL | libc | uvloop | msgspec |
|--:|--:|--:|--:|--:|--:|--:|
| 42% | About 23% | 13% | 7% | 6% | 4% | 3% |

Trivial functions such as `PyObject_IsTrue` and `__errno_location` rank high, so the cost is the first touch of each page of code. No Python function
outside the kernels and TLS has 4%. The [search kernel](leaf-kernel.md#on-a-processor-where-arithmetic-dominates) was the one part with room.

| Tried again on this processor, with 25 to 45 peers on one or two cores | CPU per query |
|---|---|
| Debian's interpreter, with profile-guided optimization | 0.99 (0.96 to 1.04) |
| All writable memory on huge pages, for about 120 MiB more a peer | 0.93 (0.60 to 0.95) |
| `SCHED_BATCH`, at three loads | 1.00, 0.97, 1.02 |
| Three times the query rate on the same core | 0.98, above idle |

The last row is why reads were not concentrated on fewer members. A process stays warm only if it runs again within a few milliseconds, which takes one or two readers
for each range. Each would need 1,000 links, and would use five times the mean CPU. Bounds from what a range really holds were not built either: a write outside them
would have to reach every coordinator before its acknowledgement. Nor can a crowd's identical queries share answers. A later query may not use a search that began earlier,
and one entry peer sees the same query only a few times a second.

## Against 0.5.0, at b1f5f381

`benchmarks/query_cpu.py` on a 32-core AMD EPYC machine, 3 alternating runs each; median (range). `embedding` has 250 peers in groups of 5 on 10 cores and 12.5M rows,
and `topics` 120 peers on 6 cores and 6M rows. Each gets 400 queries a second and no writes. Both rings, and two overload runs, used different cores of the machine at once.
Each release has its own fitted layout. No query was missed. These runs did not check answers.

| CPU above idle, ms a query | 0.5.0 | Now | Ratio | Peers contacted |
|---|--:|--:|--:|---|
| `embedding` | 8.47 (7.13 to 9.62) | 5.50 (4.76 to 5.53) | 0.65 | 13.3, now 10.9 |
| With k = 200 | 14.7 (12.5 to 14.9) | 8.78 (8.43 to 9.39) | 0.60 | 18.8, now 14.6 |
| Far from all data | 19.6 (16.1 to 20.5) | 10.6 (10.3 to 10.9) | 0.54 | 29.3, now 21.0 |
| Five repeated queries, others in each run | 7.53 (6.30 to 8.48) | 5.02 (4.87 to 6.41) | 0.67 | 14.3, now 11.2 |
| A third filtered to 2.5% of the rows | 15.1 (14.0 to 15.4) | 10.9 (10.7 to 11.2) | 0.72 | 16.4, now 13.7 |
| `topics` | 1.66 (1.44 to 1.74) | 1.31 (1.21 to 1.34) | 0.79 | 2.0, now 1.8 |

The p99 fell from 13.4 to 7.4 ms on `embedding`, and from 4.4 to 3.2 ms on `topics`. `embedding` is at its target of 0.65, with no margin: the three pairs gave 0.65, 0.67 and 0.57.
`topics` misses 0.7, because the entry's fixed cost is 60% of it. The costliest query is still the filtered one, at about 22 ms.

On that machine, presorted `cKDTree` took 13.3 ms (13.1 to 14.1) on `embedding` and 0.80 ms (0.62 to 0.89) on `topics`, in one process with no ring running.
The ratios of 0.41 and 1.6 miss their targets of 0.35 and 1.0.
