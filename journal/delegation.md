# Delegating queries from a busy host

## Problem

[At scale](where-time-goes.md), the slowest 1% of the queries entered at a few hosts that were 5 to 22% idle, mostly from stolen time. Reads avoid such hosts,
but a client chooses its entry peer blindly. Of such a query's 371 ms, 237 were in its 33 calls, whose mean was 138 ms instead of 29. At full size it was 413 of 551.
So most of the time went to sending and receiving those calls, and not to waiting before the request was read.

## Decision

A peer with a lag level passes the query to a partner on a quieter host, as [one call](../src/topicring/coordinator/README.md#delegation).

- **The lag level now includes the host's busy share.** Beside 6 busy loops on its core, a real peer's timers were only 0.2 to 6 ms late: Linux prefers a process that wakes.
  The simulator has no such preference, and showed little gain from this part: a p99 of 195 ms instead of 210.
- **No new state crosses the network.** A host that has not replied counts as idle. If all are busy, delegates' replies say so, and delegation stops.
- **A delegate returns only a complete answer.** Otherwise the entry peer runs the query, so one peer's broken links cause no partial answer at another.

Advice to clients in the responses was only reasoned about. It needs no further round trip, but helps only our own clients.

## Results

`python -m tests.simulation.load crowd --max-slowdown 2.5 --rows 500 --seed 1`, with other load steps and without the clients' resends: 160 peers in one region, 29 calls a query,
and a quarter of the hosts up to 2.5 times slower. Hosts are about 42, 62 and 70% busy at the three loads. Cells are the p99 in ms of two 10 s windows, from one run.
No window missed over 0.5%. These runs check no answers.

| Variant | 16 hosts, load 1 | 1.5 | 1.75 | 40 hosts, load 1 | 1.5 |
|---|---|---|---|---|---|
| Before | 223, 226 | 360, 299 | 484, 449 | 279, 276 | 458, 588 |
| Not kept: delegation only from level 2 | 217, 213 | 326, 292 | 396, 405 | 286, 281 | 438, 561 |
| Delegation from level 1, with a fallback after 250 ms | 138, 138 | 233, 204 | 355, 360 | 199, 198 | 450, 459 |
| That, with a fallback after 500 ms instead | 138, 138 | 259, 197 | 338, 344 | 206, 198 | 345, 480 |
| **That, and the last delegate is tried first** | 128, 125 | 219, 215 | 309, 368 | 204, 190 | 399, 433 |

The last two changes are within the noise. The first keeps a brief overload from doubling the work of delegated queries. The second should matter more on 100 hosts,
of which a peer that delegates hears few. Near saturation the gain is small: with 40 hosts at load 1.5, 96% of the answers took under 300 ms, against 94%.

**Real processes.** 25 peers in 5 ranges, with 100 queries a second entering at 5 peers that shared a core with 6 busy loops. A hook gave only those peers a busy host, and let a
query of 5 calls be delegated. In 3 alternating pairs the p99 fell from 54, 31 and 22 ms to 22, 22 and 22, and the median from 9.2 to 8.2 ms. None of 1,800 checked answers was wrong or stale.
When every host was busy, no query was delegated. With every other host busy in 8 random fault runs of the simulator, 548 delegations were answered, 166 failed or were declined, and every check passed.

Delegation has not been timed on separate machines.

## Hedges on a busy host

At harvest load, 1,000 peers on one machine contacted 11.9 peers a query instead of 11.4. The likely cause: a burst of writes delays all calls at once, so each is hedged after 10 ms
on the same saturated cores, before any lag sample has noticed. A peer with a lag level now waits 60 ms.

With 25 peers on one core, 220 queries and 500 harvested rows a second, in 3 alternating pairs, a query contacted 4.80 peers instead of 4.85 to 4.89. The p99 was 58 to 66 ms
instead of 62 to 102, and the CPU differed by less than its noise. The 1,000 peers were not measured with and without it.

## A crowd whose clients resend

We expected that a crowd wastes its searches on queries of which one call is refused. That is the smaller part. In one region, the clients' abandoned and answered attempts
together account for nearly all of the 42,000 searches a second. In the simulator at load 3, with 16 hosts, about 28% of the searches were for refused queries, and two thirds of the answers
came after 300 ms. A resend after 250 ms makes the overload sustain itself: load 1.75 misses 33% with resends, and none without.

| With resends and an early version of delegation, seed 0: answered within 300 ms | Load 1.5 | 1.75 | 3 |
|---|--:|--:|--:|
| The present shedding | 99.4% | 60% | 16% |
| A read is slow after 150 ms instead of 300, and shedding starts after 0.25 s and adapts 3 times as fast | 99.2% | 66% | 17% |
| A read is slow after 150 ms, and the target lag is 6 ms instead of 12 | 98.8% | 66% | 28% |

Neither was kept. They do not prevent the collapse, the second refuses queries at a load that fits, and [the present constants](admission-control.md) were fitted to real processes.
Delegation does not help here either. Its first version made one such run worse, with 31% missed instead of 17, and another from 45% to 54%.

Only reasoned about: admission from the levels of all replies. An entry peer has a query every 0.4 s, so that signal is too old to hold a queue under 250 ms.
