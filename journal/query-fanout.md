# Fan-out, replica choice and hedging

## Problem

A query calls about 7 ranges and waits for the slowest. The coordinator must hide a slow or dead
replica, must not add load when all replicas are slow, and should use a small part of 1.5 ms of CPU.

Timings are from a busy, shared 32-core AMD EPYC, with Python 3.11 and uvloop.

## Tasks or callbacks

Scheduling alone, for 7 calls that complete at once, three alternating runs:

| Option | µs |
|---|---|
| A task and an `asyncio.timeout` per call, under `gather` | 103.0, 103.6, 103.5 |
| **Done callbacks and one timer** | 15.8, 15.9, 16.0 |

To keep the callbacks understandable, there is one state transition: ask the coverage proof what is
still needed, and make the calls in flight match that. Widening, partial replies, a changed map and a
shrinking radius all go through it.

A profile showed that the first version listed every range before the first call, because the radius
is infinite then. The proof now yields lazily. Medians of `benchmarks/coordinator_cpu.py`, alternating:
170, 214 and 126 µs before; 143, 143 and 95 µs after.

## Hedging

The real coordinator in virtual time, over 5 scripted replicas of one range; 8,000 queries at 400/s,
one seed. In *slow calls*, 2% of calls take 100 ms and the rest 1 ms. In *backlog*, each replica is a
queue at 80% utilisation, and all of them pause once for 0.5 s.

| Duplicates | Slow calls: p99 | Calls per query | Backlog: p50 / p99 | Calls per query | Timeouts |
|---|---|---|---|---|---|
| None | 100 ms | 1.00 | 14 / 474 ms | 1.00 | 0 |
| Adaptive delay, no budget | 10.7 ms | 1.02 | 148 ms / timeout | 2.60 | 43% |
| **Adaptive delay and token bucket** | 10.7 ms | 1.02 | 27 / 576 ms | 1.05 | 0 |

An adaptive delay alone is not enough: once the backlog exceeds its upper limit, the duplicates sustain
the overload. The bucket prevents that, though its 5% still doubles the median near saturation.

The delay follows a percentile by fixed multiplicative steps. A mean plus four deviations, as in TCP,
was only reasoned about: one reply from a paused replica would raise it to seconds.

The first version treated an `overloaded` home range as unreachable, and so widened the search: 7 peers
contacted instead of 3, without a radius. A test found it. Overload now causes only a backoff.

## Which links to keep open

A hedge needs a second open link per range, and each link costs memory and a handshake. Links for 1,000
peers in 100 groups, counted offline:

| Rendezvous hash | 1 per range | 2 per range | Most coordinators on one member (mean 100) |
|---|---|---|---|
| Of (coordinator, member) | 95,001 | 179,938 | 127 |
| **Of the unordered pair** | 73,702 | 133,357 | 125 |

With a symmetric hash, two peers often choose each other and share one link: 26% fewer links, with
equally even load. A random member per call was only reasoned about; it converges on all 499,500 links.
