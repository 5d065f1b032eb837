# A query's calls: how many are needed, and what each costs

## Problem

On `embedding`, a query makes 11.4 calls and takes 4.4 ms of CPU among 1,000 peers. The target is 0.79 times that, and 0.71 on `topics`.
[Three](query-cpu.md) [earlier](message-cost.md) [passes](query-path.md) had found a flat profile, so this one looked for calls and wake-ups to remove.

## Method

60 peers in 12 ranges of 20,000 rows, on 4 cores of a shared 32-core AMD EPYC virtual machine; 7 calls a query, no writes. CPU per query drifted between 1.8 and 3.3 ms
within a minute. So a signal switched every running peer between the variants each 0.4 s, in random order, and a figure is the median ratio of 16 to 40 such pairs.
That resolves about 3%. Single functions were timed after a sleep of 8 ms, which evicts them on this machine. These runs checked no answers.

## Calls that return nothing

Offline, with 12.5M rows in 50 fitted ranges and 1,000 top-20 queries. `benchmarks/fanout.py` prints the totals.

| Bound over the final radius | `embedding`: calls | With a hit | Wrong answers if farther ranges were skipped | `topics`: calls | With a hit |
|---|--:|--:|--:|--:|--:|
| 0 to 0.2 | 1.99 | 96% | 60% | 1.11 | 99% |
| 0.2 to 0.4 | 1.38 | 57% | 26% | 0.15 | 66% |
| 0.4 to 0.6 | 1.91 | 15% | 2.2% | 0.15 | 19% |
| 0.6 to 0.8 | 2.62 | 0.9% | None of 1,000 | 0.19 | 1.6% |
| 0.8 to 1 | 3.52 | None | | 0.29 | None |
| All | 11.41 | 3.00 | | 1.90 | 1.24 |

So 74% of the calls on `embedding` return none of the top 20. Such a range holds only a thin cap of the query's ball. Its rows are as dense there as anywhere,
but in 16 dimensions that cap has almost no volume. The call is improbable, and nothing makes it impossible.

| Idea | Calls on `embedding` | Why not |
|---|---|---|
| More rounds | 12.3 with the home range's radius, 11.41 with the true one | The [third round](query-path.md#a-third-round-on-a-local-network) leaves under 1% to gain. |
| Skip ranges beyond 0.8 of the radius | 7.9 | Not exact. One row in that cap makes the answer wrong. |
| Bounds from the rows: 64 or 1,024 balls for each range | 11.41 with both (`topics`: 1.86) | They exclude nothing, and a write outside them would have to reach every coordinator before its acknowledgement. |
| A cached answer or summary of each range | Not counted | It trusts old data. Asking whether it is current is the same call. |
| Each range also holds a margin of its neighbours' rows | Only reasoned about | A cap is nearly as wide as the ball, so the margin is most of the neighbour. |
| Fewer and larger ranges | [8.3 at 25 ranges](../src/topicring/curve/README.md#peers-contacted) | Exact. It doubles each peer's rows. |

## Why a call costs 300 µs

Python code that takes 14 µs in a loop took 49 µs after a sleep of 0.05 ms, 88 after 1 ms, and 236 after 7 ms. After *spinning* for 7 ms it took 199, so the host's other
work evicts it, and not our context switches. A random read in 8 MB takes 170 ns, with or without huge pages: in effect there is no L3 cache.
A step's cost therefore depends on how recently the same process ran it.

| Tried in the ring | CPU per query | Replicas' CPU |
|---|--:|--:|
| All coordinators call the same member of 5, which serves 290 searches a second | 0.97 | 0.92 |
| **The same at about 600 a second** | 0.83 (quartiles 0.77, 0.87) | 0.69 |
| That member also sleeps for 1, 2 or 4 ms after a search, to handle several in one wake-up | 1.07, 1.07, 1.06 of the row above | 1.09, 1.14, 1.01 |
| A replica first copies a list of the 327 objects on its path, so that their cache misses overlap | 1.00 | 0.99 |
| One lag sample for 64 of other peers' reads instead of 16, while there is no lag | 0.98 | 0.98 |
| **TLS records without `SSLObject`'s two wrapper methods** | 0.99 | 1.00 |

Only the second row is beyond the noise, and it [did not repeat](#delegating-to-a-warm-peer) on 1,000 peers. The last stays because it only removes work:
four Python calls for each remote call. Sleeping spreads the replies, so the coordinator wakes more often.

| One step with cold caches, µs, in three pairs | Before | After |
|---|---|---|
| Ranking 50 ranges, with its working memory kept and a sort that allocates nothing; a query does it twice | 38, 64, 57 | 34, 58, 52 |
| A unit vector, whose length `math.hypot` shows | 43, 41, 43 | 35, 40, 41 |
| Counting the hits' bytes with a loop | 14, 17, 18 | 11, 13, 14 |
| Starting and cancelling a timer, beside one certificate timer for each of 200 or 1,000 links, or beside 10 timers | 41 or 44 | 38 |

These changes and the last two rows above together, on half of the peers of one ring: 0.99 (0.985 to 1.003 in six windows). The entry took 0.97 and a search 1.01. Two starts of one build differ by more.

## What the fixes since 0.6.0 cost

From 16,600 samples of the running line, as shares of all CPU: the memory budget 1.1%, the window of reads 0.5%, the check for unsent bytes 0.3%, and the guards of the JSON body 0.1%.
The branches of flow control add about 25 bytecodes to a message, which these samples cannot separate. That is 2 to 3% in all, and it was not won back.

## Overload

The ring sustained about 2,000 queries a second. At 3,500 for 8 s, it answered 1,900 to 2,200 a second within 300 ms from the second second on. One second after that load ended,
the p99 was 5 ms and nothing was refused. The whole run took 6.9 searches for each answer, as without overload: 46 of 11,950 refusals came after a call.
So refusals waste almost no searches in this ring. One burst at 75% of the capacity refused 19 queries, in a second whose p99 was 381 ms.

## Saturation among 1,000 peers

That machine behaved differently. At a harvest load that saturated it, an entry peer's query cost 5 ms instead of 1.8, and 22% of the logged slow queries ended in a 429,
half of those after a single refusal. Neither 60 peers on four cores nor on one reproduced that. These changes follow from those logs and the code. Only the first was timed.

| Change | Effect |
|---|---|
| A call leaves the cached partners only if its partner sheds *this* read. Before, any report made it scan all reports and rank all members. | None measurable with 100 injected reports, groups of 10 and 4.5 calls: 0.99 before and 1.005 after, against no reports. It only removes work. |
| The first retry after a refusal keeps the read's priority | With every reader reporting a level, it was never admitted, and the read's other searches were lost. |
| The postponed hedges of a read share a timer | One wake-up for each check, not one for each late call |
| A lagging peer with few requests samples every 0.3 s, not 0.1 s | Sampling took about 5% of a saturated core. Such a peer now starts to shed after about 1.5 s instead of 0.6, by calculation. |
| A shedding peer logs no burst of slow requests | 1,000 peers had written 4,400 lines for queries in the first 10 s. |

### Delegating to a warm peer

With readers at 700 searches a second, an entry peer passed each query to one of them. Cells are the CPU per query, and the median latency, against no delegation.

| Delegate | At 700 queries a second | Near saturation |
|---|---|---|
| Any of those readers, each with 90 queries a second | 1.07; 1.14 | 1.00; 1.5 |
| The home range's, which saves a call | 0.98; 1.34 | 0.95; 2.3 |
| One for all queries, which changes every second | 1.01; 1.36 | 1.04; 4.5 |
| One that never changes, at 40% of a core | 0.93; 1.12 | Not run |

At 90 queries a second the coordinator's code is still cold. One delegate for all is warm, but on a busy machine it gets only its fair share of a core.
On 1,000 peers, with the variants switched at run time, neither delegation nor the concentration of reads won. So the 0.83 above did not transfer.

## Wrong guesses

- We expected a coordinator to wake for each reply. It wakes 3.7 times for 7 calls, and by the counts of 1,000 peers about 4 times for 11.4. Its rounds need 3.6.
  Sending the requests takes as long as the first searches, so the replies are waiting together.
- [An earlier pass](query-path.md#at-1000-peers) found no gain from three times the rate, and concluded that concentration needs too many links. Its peers were still
  cold at that rate. Among 60 peers the gain begins where a process runs about every 2 ms, but its conclusion held on 1,000.
- Sparser lag samples seemed harmless, and were committed twice: for every peer, and then only for those with frequent reads. Both made a host's lag level late. In 8 simulated runs,
  a peer went on delegating to busy hosts for 100 to 120 queries instead of 40 to 80, and a test failed now and then. They were removed.
- A heap with the timers of 1,000 links was expected to cost over 12 µs for each other timer. It costs about 6 µs for a start and a cancellation.

## Not available

Kernel TLS: this kernel lacks it, and Python offers it only for an `SSLSocket` from 3.12 on. Nor can Python 3.11 choose a TLS 1.3 cipher. The AES-GCM arithmetic is
small beside OpenSSL's cold code: decrypting and encrypting take 8% of a query, the `write` calls 13%, and waking and reading 15%.
