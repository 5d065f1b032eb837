# Query options and batches

**Problem.** On a real catalog, filtering a top-1,000 answer by publisher left 32 of 40 queries without a hit, and one
source could fill a whole list. A filter has to act inside the search. It then widens the radius, up to every row of every
range, and plain queries must not pay for that.

Unless stated, figures are from a 32-core AMD EPYC VM with a load average of 25 to 60 from other work. Kernel times are CPU times on
one segment of 250,000 rows, and vary by a factor of 1.7 between runs. The cluster figures are in
docs/costs.md of release 0.5.0.

## A call of their own

Options could have been fields of `SearchRequest`. Each would then need a rule in the predictor, the hedge delay and the
speculative plan, and batches would still need a second path. Instead one call, `SELECT`, carries any number of queries
with any options. The price: such a query is never predicted, so it takes two round trips where a plain one takes one.

Rejected without a trial: one `Fanout` for each query of a batch, with calls coalesced below it. It keeps most of the
coordinator's cost per query, and does not guarantee one message per range.

The kernel shares the tree traversal through `overload_method`, which numba resolves when it compiles. A plain search took
39 to 51 µs before and 36 to 43 µs after (3 alternating runs, warm). The cost is compile time: the traversal compiles twice.

## Evaluating a filter

| Home range, k = 20 | Testing payloads | With a field index |
|---|---|---|
| No filter | 62 µs plain; 69 µs in this kernel | |
| `distinct` | 104 µs | |
| Keeps 10% | 430 µs | 82 µs once the mask exists |
| Keeps 0.1% | 15 ms | 101 µs |
| Keeps nothing | 115 ms | Not timed alone |
| Building the index | | 71 ms |

So neither wins alone. A search first tests payloads for one slice, which needs no state and suffices for 10%. Only one that
exceeds the slice builds an index. The first index was a hash dictionary with postings. Sorting the values would make range
conditions logarithmic, but takes an estimated three times as long to build, and every member builds its own.

Numbers become order-preserving keys from their decimal text. That avoids writing a correctly rounded float parser in numba,
and keeps integers above 2^53 exact.

| Change, by itself | Before | After |
|---|---|---|
| Use an existing index in the handler. At first only the worker thread did, after a wasted slice. 0.1% on 6 ranges; the second run had twice the rows, and the first an inflated idle rate that hid some CPU. | 9.3 ms a query | 6.0 ms |
| A batch takes masks after about 5 ms with one filter. 10%, in the same two runs. | 0.70 ms a query | 0.42 ms |
| Compare a listed source in the kernel that finds its hash. 18 ranges. | 62 to 85 ms a query | 20 to 22 ms |

## Wrong guesses

- Reference counting seemed to explain the 400 ns for each payload. Moving the JSON walk into kernels without it, and
  prefetching records, changed nothing measurable: 120 against 115 ms for a scan, 73 against 71 ms for a build. Reverted.
- The one-byte source hash was assumed to select 1 row in 256. For numbered URLs it selects 1 in 170 at the median and
  1 in 130 at worst, which put most such queries near the end of their slice or past it.
- The first benchmark measured the idle CPU while compactions still ran, and reported negative costs. It now waits until the
  idle rate stops falling.

## Freshness

A change of metadata is a registration at the row's own vector, so the existing rule covers it: wait for any pending
registration within the radius, and any deletion of a hit. A frozen view does not know its radii yet. Checking afterwards
and restarting would need a second code path, so it waits for every pending write. While a range has no leader and a write
in doubt, a batch therefore waits where single queries would not.

## Buckets instead of a dictionary

That dictionary had two faults. The first selective queries on a field waited for it (p99 284 and 399 ms on 18 ranges). And with a long,
unique value in each row, it exceeded the memory bound, so each query built it again. The benchmark now filters on just such a field,
`source`. Its ring has 250 peers, 50 ranges and 12.5M rows on an 8-core VM: as many peers for each core as 1,000 on 32. One run each.

| Design | Result |
|---|---|
| Rows sorted by value, which a lookup reads from the payloads. A search first scans for half the cost of a build; the build otherwise follows in the background. | First use of a 0.1% filter: p99 75 ms. But the sort copied every value, an estimated 40 MiB for each peer. A filter that keeps nothing started a build in most peers at once, and the kernel killed one for lack of memory. |
| **Buckets between up to 4,096 sampled splitters**, with the same schedule | 92 ms. A build needs 7 bytes a row, and no sort kernel. A lookup returns up to two buckets of other rows, of about 60 each. |

Either way, those builds saturated the host for about 15 s at 30 such queries a second. A request's timeout does not stop its thread, and
successive queries reach different members, each of which builds its own index: about 60 to 75 s of CPU in all.

| Plain queries beside one client's filters on ever new fields | p99, ms | Missed of 1,500 |
|---|--:|--:|
| **The thread has niceness 10** | 35 | 0 |
| Niceness 19 | 60 | 0 |
| Niceness 0; a search waits until the host has at most 6, 8 or 16 runnable threads | 73, 75, over 1% missed | 0, 3, 46 |
| Niceness 10, and those limits | 46, 32, 145 | 0, 0, 5 |

The guess was that the run queue's length would act as a semaphore across the peers. It adds nothing to the priority. `SCHED_IDLE` was
not tried: a starved thread that holds the GIL stops the event loop.

## One client's scans, among 1,000 peers

The 250 peers above had hidden a fault. With 1,000 peers on 32 cores, 32 concurrent filters on ever new fields made 4% of the plain queries miss.
All those misses were refusals by the flooded entry peer, a third of its share. A profile showed its event loop in `send` for two thirds of
the time, mostly waiting for a core: each call on loopback wakes a replica, which then starts a scan. No filter was answered either, because
16 scans queued at each partner for its one thread.

Only the change in bold is in the product, and the later rows include it. A stage has 2,500 plain queries through 8 entry peers, and each figure is one stage. The ring was
restarted for each change, and the versions did not alternate.

| Change | Plain queries missed | Their p99, ms |
|---|---|---|
| None | 114, 101, 105, 122 | |
| **The backlog rule ignores a large read's age when it admits a small one** | 40, 33, 34 | |
| A round of over 8 ranges waits while the entry peer lags, as for plain queries. Reverted. | 48, 52, 52 | |
| No change, but the client sends only 1, 2, 4 or 8 at a time | 0 | 11, 13, 16, 19 |
| 4 slots for each client, taken by a query without k hits that waits for over 16 ranges | 0, 0, 0 | 125, 169, 240 |
| The same from 8 ranges, which includes the second round | 0, 0, 0 | 38, 25, 19 |
| Such a query also hedges after 200 ms instead of 60: commit `d7990a0`, reverted | 0, 0, 0 | 34, 30, 16 |

Waiting for the lag probably failed because half of the calls were hedges and retries, which it did not hold back. With the slot in the third round, all 32 still
scanned 9 ranges each. The last change is for a field's first use, at 5 queries a second through all 8 peers:

| A filter on a field that no row has | Missed of 50 | p99 of plain queries, ms | CPU, s |
|---|---|---|---|
| Hedge after 60 ms | 14, 17, 20 | 30, 35, 28 | 125, 146, 134 |
| After 200 ms; the first stage began soon after a restart | 19, 0, 0, 0 | 55, 10, 13, 13 | 145, 90, 97, 86 |

It shows no gain for `source`, whose index costs more to build: 32 missed and 88 ms, against 30 and 49 missed, and 61 and 122 ms. Up to 800 partners build
that index on the same 32 cores.

### Why the slots were reverted

The test suite, a fault campaign and the measurements above all passed with them. A model that had not written them then reproduced four regressions
in virtual time, with 40 ranges and a timeout of 2 s. Three come from waiting for the slot inside `BatchSearch.run`, or from failing there.

| With all 4 slots taken | Result | Without slots |
|---|---|---|
| A search gets its slot late, and calls take 0.7 s | It names 31 healthy ranges as missing | Exact |
| A batch has 99 narrow queries and a wide one | 429 for the whole batch | 99 are exact |
| The home range stalls, and then replies with k hits | The reply is not merged: 429 | Exact |
| One range is silent, or 8 are, so searches keep their slots | 429 for 16 of 32, or 8 of 12 | All are partial |

The limit itself works. A next version should withhold only the wide query's next round, in `_Search.select_batch`, while the loop goes on merging replies.
It should fail only that query, report a shortfall after a wait as `overloaded`, and release the slot when a target finishes. Its tests need a batch, and the HTTP path.
A higher `WIDENING_COST` was rejected without a trial, since it would also refuse a portal's cheap filters.

## Left open

- Plain queries became cheaper, and this path did not. It still has a task and a `Fanout` for each round, and builds a view for each call.
- A filter that keeps 10% tests payloads even with an index. A bucket number for each row would skip most, for 2 more bytes a row.
- Sending the filters on one field to one member of each group would save most builds. It needs a relay, and helps only where peers share a host.
- Admission charges an estimate. It does not learn which filters are selective.
- A queued scan starts even if it cannot finish in time.
