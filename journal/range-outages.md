# Reads of unavailable ranges

The mechanisms below were replaced by [one routing model](routing-model.md).

## Problem

With 1,000 peers, a partition of 5 of 16 hosts overloaded the other 11: they refused 48% of their queries,
and refusals went on for 21 s after healing. A region that was cut off mostly answered `overloaded`. Each
read of a range without a quorum retried over its members until the deadline.

## Setup

One machine with 7 network namespaces as hosts, and a router that drops all packets between 4 and 3 of
them for 20 s. 126 peers in groups of about 8 held 320,000 `topics` descriptors. The larger side had 3 cores
and the smaller 2. The load, 400 queries and 60 writes a second, used 47% of them before the partition.
Peers were restarted before each run. The first two new runs and three old runs had 17 ranges; the last
pair had a new exchange with 15.

| | Before | After |
|---|---|---|
| Larger side: queries refused during the partition | 21, 17, 21, 10% | 6, 3, 4% |
| Complete | 37, 38, 36, 52% | 41, 44, 54% |
| From 12 to 16 s into it: refused | 21, 13, 20, 6% | 0, 0, 0% |
| Then, cores used | 2.9 in all | 1.8, 1.8, 2.2 |
| Then, median of the complete queries | 75, 52, 75, 56 ms | 5, 4, 5 ms |
| Refused in the 4 s after healing | 64, 81, 86, 70% | 34, 29, 43% |
| Last refusal after healing | 6.3, 5.4, 6.2, 6.7 s | 4.6, 4.1, 5.6 s |
| Last partial answer after healing | 1.4, 1.8, 1.2, 1.1 s | 2.8, 1.4, 2.1 s |
| Smaller side: refused during the partition | 49, 53, 43, 66% | 14, 9, 10% |
| Its last refusal after healing | 9.7, 9.7, 5.3, 7.1 s | 8.7, 8.1, 8.8 s |

The complete share rises little, because half to two thirds of the queries need a missing range. Partial
answers last up to 1.4 s longer, probably because probes are rarer than the retries were. One new run had
one partial answer to a query sent before the partition; we assume that it was in flight at the cut.

## Changes

One run each, on the exchange with 17 ranges:

| Version | Refused: larger, smaller side | Larger side, 4 s after healing |
|---|---|---|
| Warm links wait for spare capacity, for up to 30 s instead of 3 s | 9%, 45% | 53% |
| Also the outage table, deferred ranges, and lag checks every 250 ms instead of 50 | 3%, 9% | 73% |
| Also one pending redial of a warm link at a time (two runs) | 6 and 3%, 14 and 9% | 34 and 29% |

The outage table replaces the isolated state, which applied only when no range at all answered.
A healthy query costs the same: `benchmarks/coordinator_cpu.py --descriptors 200000` gave 283, 279 and
278 µs before, and 272, 151 and 275 µs after. The machine itself was faster during the run with 151.

**The wrong guess was that shared probes would suffice.** The first version sent 4 probes a second from
each peer and changed nothing else. With 224 peers on the 5 cores, at 450 queries a second, the larger
side still refused 61%. Counters showed these further costs:

- The link warmer opened 60 to 110 links a second, still 20 s after healing. Its longest pause of 3 s is
  no limit when 224 peers dial, and a handshake costs about 10 ms of CPU.
- 4 probes a second are half of the calls that such a peer normally sends. The interval now grows to 1 s,
  and the end of an outage wakes the waiting reads.
- Reads woke over 1,000 times a second on each side. Every late call rechecked the lag each 50 ms.

With the first two fixed and ranges deferred, it refused 32% at 300 queries a second. That setup has three
times the links per core of the 1,000-peer run, so we reduced it to 126 peers and did not return to it.
There, about 190 dials a second hung on each side, for up to 5 s each. We inferred that their handshakes
all start at healing. Serial redials halved the dials, and the refusals after healing.

## Options only reasoned about

| Option | Why not |
|---|---|
| Answer at once when a needed range has an outage | A query that starts just before an election ends would be partial. |
| A background task that probes each range | It costs calls when no read needs the range. A read's own call is an equal probe, and its reply is useful. |
| Start an outage after a few failed calls | Two failed members in each of many ranges would then wait for probes instead of failing over. |
| Suspect all peers of a silent host | It would save the failovers at the onset, but one paused process must not make its whole host suspected. Not tried. |

## Not solved

- The first 8 s of a partition and 4 to 9 s after it still saturate the cores. Each peer must find
  each outage itself, and replace its links to the other side.
- A step to 4,500 queries a second on 4 cores did not collapse in this setup, and the changes gain nothing
  there: 583 timely answers a second before and 552 after, one run each. The collapse of 400 peers in
  [retry-storms.md](retry-storms.md) was not measured again. Two runs that looked like a collapse were
  invalid, because the load generator shared the peers' cores and fell behind.
- Saturated peers still answered queries with a 2 s timeout after up to 2.6 s.
