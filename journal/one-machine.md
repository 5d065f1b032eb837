# Peak load on one machine

**Problem.** The query and write paths were tuned with 250 peers on 8 cores, at a quarter of peak load,
where the query p99 was 15 to 20 ms. We assumed that 1,000 peers on 32 cores would behave alike, and ran
them late. They do not: with 100 ranges a query contacts 6.3 peers, not 3.8.

**The first runs at peak load** (1,000 peers, 12.5M `topics` descriptors, 3,000 queries and 500 writes a second):

| Commit | Conditions | Queries missed | Query p99 |
|---|---|---|---|
| `5d44a36` | Peers forked from the process that compiled the kernels (85 MiB each); earlier shedding; tests ran beside it | 97% | |
| `4f5fe60` | Soon after a restart; up to 17% of CPU time stolen by the host | 47% | |
| `5a5975b` | A fresh load on a quiet machine, after stages at 1,500 and 2,000 a second | 28% | |
| `4f5fe60` | The same with a fitted grid | 0 | 42 ms |

At 1,500 queries and 500 writes a second, one default run had a p99 of 70 ms, and another refused 1%.

**Where the cores go**, each measured alone:

| | Cores |
|---|---|
| Idle | 2 |
| 500 writes a second, at 21 ms each | 10.5 |
| 3,000 queries a second, at 4.4 ms each | 13 |

Queries alone reach 6,000 a second on 28 cores, but mixed load degrades from about 22. The profile of the
writes is flat: the interpreter has 54% of the busy time and Linux 25%. A write is about 30 messages and
5 fsyncs in another thread. A group sees 5 writes a second, so there is nothing to batch.

**Two amplifiers** showed near saturation; we did not isolate either.

- Up to 3,000 new connections a second, probably from failovers, each with a TLS handshake.
- About 100 learners moved to other groups within the first minutes of traffic, each with a snapshot and new links.

## Making it fit

Each row is a fresh load on one machine, and adds to the row above. Stages last 15 s after 5 s of warm-up.
Except in the last row, tests ran on up to 6 cores. Each change's own gain is in the linked entries.

| Commit | Change | Cores of 3,000 queries; of 500 writes, idle included | Peak load, by stage |
|---|---|---|---|
| `95fafd4` | | 23.7 while learners moved; 13.1 | 24% refused |
| `547b14e` | [Selected fsyncs, deferred notifications](write-cost.md), [a write buffer](single-row-writes.md), rates gossiped among leaders only | 19.5 while learners moved; 8.7 | 32%, 8% refused |
| `e839f87` | Paced learner moves, [a dial budget](retry-storms.md), shorter [query](query-cpu.md) and [message](message-cost.md) paths | 14.2; 8.6 | 10% refused; p99 of 50, 20 ms |
| `dd6ca9b` | [Groups of 20](group-size.md) | 10.8; 9.4 | 6% refused; p99 of 58, 53 ms |
| `199241f` | No learner moves beyond 20 members; a quiet machine | | p99 of 27, 35, 10 ms |

### Alternating runs

`benchmarks/one_machine.sh` ran on `95fafd4` (old) and `17dadd3` (new) in turn, three times each, on a 32-core
AMD EPYC virtual machine that ran nothing else. **At peak load, the old commit missed 35% or more of the queries in
all three runs. The new one missed none in its two, with a p99 of 8 ms. It loads about 40% slower.**

Our timeouts cut three runs short (empty cells): 1 and 2 at 450 s, and 6 during its load, when the 40 minutes for
all runs ended. So the new commit has two samples at peak load and one of the later stages, not three.

| Run | 1: old | 2: new | 3: old | 4: new | 5: old | 6: new |
|---|--:|--:|--:|--:|--:|--:|
| Wait of all vCPUs for the host, s | 3,583 | 98 | 3 | 5 | 4 | 2 |
| Start, s | 68 | 58 | 22 | 32 | 22 | 21 |
| Load with rebalancing, 1,000 rows/s | 48 | 56 | 114 | 63 | 99 | |
| PSS after the load, mean / max, MiB | 56 / 126 | 74 / 95 | 58 / 79 | 72 / 89 | 58 / 122 | |
| Idle cores | 1.39 | 0.95 | 1.36 | 0.98 | 1.20 | |
| **Peak load:** queries missed | 94% | 0 | 37% | 0 | 35% | |
| Query p50 / p99, ms | miss | 4.2 / 8.2 | 311 / miss | 4.1 / 7.8 | 66 / miss | |
| Write p99, ms | 17,170 | 17 | 4,981 | 14 | 4,948 | |
| Cores | 21.9 | 16.1 | 26.3 | 15.7 | 25.6 | |
| Busiest peer's CPU / mean | 2.8 | 3.0 | 3.6 | 3.1 | 3.8 | |
| **Queries only:** p50 / p99, ms; none missed | | | 4.5 / 14.3 | 3.6 / 6.5 | 4.7 / 13.8 | |
| Cores | | | 14.4 | 8.8 | 15.4 | |
| CPU per query above idle, ms | | | 4.4 | 2.6 | 4.7 | |
| Peers contacted, mean / p99 | | | 6.3 / 30 | 4.6 / 18 | 6.3 / 29 | |
| Busiest peer's CPU / mean | | | 3.9 | 1.7 | 3.3 | |
| **Peak load, 30% on one topic:** queries missed | | | 49% | 0 | 41% | |
| Query p50 / p99, ms | | | 1,827 / miss | 4.7 / 9.1 | 840 / miss | |
| Write p99, ms | | | 8,454 | 22 | 6,390 | |
| Cores | | | 26.3 | 17.8 | 26.4 | |
| Busiest peer's CPU / mean | | | 5.2 | 3.4 | 5.2 | |
| Answers checked; all were right | 49 | 500 | 1,097 | 1,500 | 1,140 | |

- The slower load and the 15 MiB are probably the cost of [groups of 20](group-size.md), which store twice as many copies.
- Peak load is the first traffic after the load, when the old balancer moves its learners. That is the old
  commit's worst case, and pending moves may also inflate its CPU per query.
- We had planned for 350 s a run, and run 4 took 423. A stage of 20 s takes about 45 with its check, not the 30
  that we had guessed, and the load took 200 s, not 170.

**An earlier attempt failed.** A comparison of `95fafd4` and `fcfc395`
ended after three of six runs, when its virtual machine failed. The one run of `fcfc395` had timed out under
heavy contention on the host, before it could stop its peers; the script now stops them in a trap.
The two runs of `95fafd4` show how much the host
matters: one refused 33 to 49% of its queries in every stage. The other, without contention, refused 13% in the
first stage, then had a p99 of 20 and 9 ms on 22 and 18 cores, and needed only 3.3 ms per query.
There is also a comparison [at 100 peers](baseline.md).

### The balancer was the largest amplifier

With queries alone, a leader used 42 ms of CPU a second and another member 20. Ordinary traffic gives ranges
0.3 to 2.9 times the mean number of searches, so about 70 learners moved as soon as it began. A move costs
its peer about a second, and each of its readers a handshake. While any move is pending, every leader also
forwards announcements and plans once a second, and every peer ranks all its links again.

| Option | Outcome |
|---|---|
| A threshold of 2.25 times the mean instead of 1.5 | Rejected in the ring model: a flash crowd stayed above twice the mean |
| That threshold only for ranges under twice the mean range | Kept, but no visible gain. We had assumed that ordinary skew ends at 1.9; 15 of 100 ranges are above it. |
| Changes of rate sent to leaders only, every 1.5 s, and no new plan for them | Kept, and measured with the row above: a leader's excess over a member fell from 21 to 8 ms a second |
| At most 3 moves per plan and 100 ranges, and 12 more for a surge | Kept. The ring model still spreads a flash crowd in 22 s. |
| Enlarging hot groups of 20 to 33 | Rejected: their leaders used 5.1 times the mean CPU, and the 45 moves raised the p99 to 235 ms |
| No more than 20 members below 250 searches a second each | The busiest peer, a voter of the hot group, uses 3.3 times the mean, or 6% of a core. The p99 stays under 17 ms. |

### A hot topic

With 30% of the queries on one topic, its home range gets about 1,250 searches a second. The mean peer uses
17.5 ms of CPU a second, so the target allows 52. Each row is from sequential runs, after the learners had moved.

| | Busiest / mean | The busiest peer |
|---|---|---|
| Equal shares of the coordinators | 3.4, 3.3 | A voter of the hot group |
| A voter gets 0.6 of a learner's share | 3.2, 3.2 | A learner of that group. Its voters used 40 ms a second, its leader 41, and its learners 38 to 57. |
| **0.7, and a surge enlarges a group to 25** | 2.8, 3.03; 2.8, 2.9, 2.7 | In the one stage that we inspected, the leader of an ordinary group |

We had expected the weight to suffice. But 1,000 coordinators hashed over 19 members leave the busiest learner about
30% more searches than the mean one. An even matching of two groups' members would remove that, and was only reasoned
about: each change of membership would move many links.

The price is a longer transient. Learners move for about 40 s instead of 20, and a moving learner uses 5 to 6 times
the mean CPU over a stage. What remains is the leader's fan-out: a third of its samples are in writes to sockets.

### 0.2.0 against 0.3.0

`17dadd3` and `66b2b24` in turn, by the [same method](#alternating-runs). No query was missed, and 500 answers
were checked in each run. **On one machine, this shows no gain at peak load.** The newer commit's changes are
mostly for separate machines, faults and saturation.

| | `17dadd3` | `66b2b24` |
|---|---|---|
| Start, s | 38, 31, 34 | 19, 20, 36 |
| Load with rebalancing, 1,000 rows/s | 55, 56, 53 | 60, 60, 52 |
| Idle cores | 0.82, 0.80, 0.81 | **0.86, 0.98, 1.00** |
| Peak load: cores | 14.7, 15.3, 14.9 | **15.1, 15.9, 17.7** |
| Query p99, ms | 7.4, 7.7, 7.4 | 7.3, 8.0, **11.0** |
| Write p99, ms | 17, 17, 14 | **28**, 15, **47** |
| Queries only: CPU per query, ms | 2.49, 2.64, 2.42 | 2.43, 2.55, 2.76 |
| Hot topic, from its 30th to its 45th second: busiest / mean | 3.5, 5.0, 3.1 | **4.7**, 4.4, **5.2** |
| Query p99, ms | 8.8, 9.1, 7.5 | 8.6, 10.4, **38** |
| Largest PSS afterwards, MiB | 83, 82, 84 | **89, 121, 150** |

Worse figures are bold. We had assumed that learners stop moving within 30 s; the last three rows probably show them
still moving. We did not trace why idle and peak CPU are higher. One suspect for idle is the landmark cache, whose
timer wakes every peer each 5 s even where prediction is off.

### Why a cold function is slow

One piece of Python, in µs on a 32-core AMD EPYC virtual machine:

| In a loop | After 1 ms asleep | After 10 ms asleep | After 10 ms of spinning | 8 processes in turn | 32 to 512 in turn |
|---|---|---|---|---|---|
| 52 | 186 | 430 | 500 | 78 | 194 to 216 |

The caches go cold with time alone, probably through the host's other tenants. So sending a range's reads to
fewer replicas would not keep them warm, and we did not build it.

A dependent load from scattered pages took 640 to 800 ns, and 310 to 340 with huge pages, so we expected
much from them. Collapsing the heap of every sixth peer saved those peers 5% of their CPU. With Python's
small objects on that heap too (`PYTHONMALLOC=malloc`), it saved 10%, for 70 MiB a peer. Rejected.

### A leak

A few of 1,000 peers kept 80 to 210 MiB more than the rest. Each held a closed replica: the one collection
after a change of group had run while something still referred to it. With three collections, the largest
PSS after a load fell from 285 to 87 MiB.

### Only reasoned about

- **Fitting the grid to the first batch.** Ids would depend on whichever publisher came first, and all peers
  would have to agree on the grid before any write.
- **Leases for only some learners.** About 2.5 ms of a write in a group of 10, and little across regions, where
  most members are needed as readers. Each change of the set costs hundreds of handshakes.
- **Batching the searches of many queries at a few delegates.** It is the one way we see to make `blob` much
  cheaper, since no bound prunes a dense topic. It adds a hop and a batching delay, and concentrates load.

## Release 0.4

`benchmarks/one_machine.sh`, with a fresh load for each run. Runs 1 to 4 had four 32-core AMD EPYC virtual machines (family 25 on the
one that we checked), and run 5 one of family 26. No checked answer was wrong. The runs do not alternate with an older version, so
**they show no gain by themselves**. *Stolen* is the cores that the host took; a percentage is the share of queries missed.

| Fitted `topics` | 1: `d23e16b` | 2: `9c13929` | 3: `abe8ac1` | 4: `781d7f0` | 5: `781d7f0` |
|---|---|---|---|---|---|
| Load, 1,000 rows/s | 65 | 60, with 32 batches in flight | 74 | 69 | 77 |
| Idle cores | 1.31 | 1.10 | 0.97 | 1.32 | 1.78 |
| Peak load: query p99, ms | 7.4, 7.2, 6.6 | | 6.4, 6.1, 5.7 | 10.7, 23, 10.8 | 9.9, 168, 6.0 |
| Write p99, ms | 16, 15, 13 | | 14, 12, 11 | 27, 134, 25 | 26, 578, 15 |
| Cores | 13.8, 13.6, 12.6 | | 12.0, 11.8, 10.8 | 14.8, 15.5, 14.3 | 17.3, 18.0, 15.8 |
| Stolen | 0 | | 0 | 1.4, 2.0, 2.5 | 1.2, 0.1, 0.4 |
| Queries alone: CPU, ms | 2.24, 2.22 | | 1.66, 1.81 | 2.06, 1.79 | 2.09, 1.99 |
| CPU per write, ms | 10.7 | | 10.7 | 15.5 | 18.3 |
| Hot topic: busiest / mean | 4.2; 9.8 stolen | 5.9 | 6.0 | 5.5 | 6.9 |
| Query p99, ms | 70% | 18 | 13 | 38 | 11 |
| 6,000/s: p99, ms | 91%; 11 stolen | 6.5 | | | |
| 7,500/s | | 7.1 | 8.6 | 45 | |
| 8,250/s | | | 795; 0.8% | 573; 0.5% | |
| 9,000/s | 95%; 12 stolen | 16% | 11% | 29% | 4.6, 4.1, 3.2% |
| Restart, s | 70 | 54 | 70; about 4 stolen | 47 | 58 |
| Handoffs in the restart | | 7 | 0 | 0 | |

| Other runs, beside 500 writes a second | Load, 1,000 rows/s | Queries a second: p99 in ms, or missed | Stolen |
|---|---|---|---|
| `embedding`, `d23e16b` | 63 | 1,500: 35%; 2,000: 50%; 2,500: 59%; 3,000: 62% | 2.1, 0.5, 0.1, 0 |
| `embedding`, `9c13929` | 50, with 64 batches in flight | Our time limit ended it | |
| `embedding`, `abe8ac1` | 64 | 750: 11; 1,000: 18; 1,250: 11; 1,500: 18 | 0 |
| `embedding`, `781d7f0` | 64 | 1,000: 47; 1,500: 16%; 2,000: 46%, 34% | 0.1, 0.7, 0.6, 0.2 |
| `embedding`, `abe8ac1`, family 26 | 60 | 2,000: 154, 268, 28, 209 (12 refused); 2,500: 2.8 to 4.6% | |
| `blob`, `abe8ac1` | 73 | 1,500: 14; 2,250: 36; 3,000: 9.3, 46 | 1.9 in the last |
| Default grid, `d23e16b` | 59 | 3,000: 202 (0.06%), 34%, 30% | 3.8, 5.6, 7.5 |
| Default grid, `781d7f0` | 60 | 3,000: 42%, 70%, 22% | 3.7, 9.7, 5.9 |
| Default grid, `781d7f0` | 54 | 3,000: 7.5, 7.1, 6.9, on 14 to 15 cores; writes 15, 13, 12 | 0 |

In its first two runs, the default grid's queries alone took 2.57 and 2.52 ms with no stolen core, and 3.13 and 3.14 ms with 1.8 and 3.4.

### Bottlenecks

- **The bulk load waits for the disk.** We had [assumed that CPU limits it](bulk-load.md#groups-of-20), and tried 32 and 64 batches in flight
  instead of 16: neither was faster. During a load, 8 to 17 cores are mostly in I/O wait, and the disk takes 0.7 to 1.0 GB/s in 5,000 to 8,000 writes a
  second. `strace` of one member of a group of 5 gave 180 bytes a row for the WAL, 160 for the database and 210 for two snapshots. An append-only
  log file would save about a third, which is roughly what 100,000 rows a second need. It is a new stored format, and was not built.
- **The highest rate is bound by CPU.** Latency is flat up to about 21 cores of peers, and misses begin at about 24; the generators need part of the rest.
  Beyond that, hedges raise the peers per query from 2.4 to 2.7, and for `embedding` from 14.7 to 17. The answered rate then falls below
  the sustainable one: of 2,000 `embedding` queries a second, 1,000 to 1,300 were answered.
- **An `embedding` query takes about 8.5 ms** ([260 blocks](search-kernel.md) in each of about 14 ranges). So 2,000 a second and the writes need
  23 to 25 cores, which is the saturation point.
- **A hot topic.** The figure is no better than 0.3.0's. In run 2, the logs show 3 snapshot transfers around the stage, and a moving learner
  [uses 5 to 6 times the mean](#a-hot-topic). We did not identify the busiest peer. Ordinary peak load on the fitted ring already has 3.6 to 7.2,
  against 2.1 to 2.4 without writes, so a leader's share of the writes alone probably exceeds the target.
- **Not explained:** the stage of 168 ms in run 5, in which the host took almost nothing.

## Churn after the fixes

One run of `one_machine.sh peak churn` at commit 0d54b71 had 167 joins, 83 leaves and 84 crashes. None of 998 checked answers was wrong, and no write failed.
The three peak stages missed nothing. During churn, 1.14% of the queries were missed, with a p99 of 3.0 s, and 38 leaders handed over as `cpu_starved`.
Release 0.4.0's run had neither. The cause is unknown: the host took 1.4 cores on average, two installations and some tests ran beside the ring, and the logs were not kept.

We then ran 24 peers with churn on a busy machine, in turn with 0.4.0. Each run lasted 30 to 45 s, and no checked answer was wrong.

| Fault | Queries a second | Missed by 0.4.0 | Missed by the fixed code |
|---|--:|---|---|
| None | 500 | 0 | 0 |
| All peers paused, 0.3 to 3 s at a time | 500 | 1.1, 0.4, 0.4% | 3.8, 0.3, 0.1% |
| Series of 2 to 4 such pauses, each under 0.9 s | 500 | 1.4% | 2.1% |
| The same | 75 | 0.7% | 0.4%; after the fix of 8.136, 1.0 and 1.0% |
| 60 busy loops on the peers' 3 cores, 3 s at a time | 500 | 1.6, 6.4, 4.7% | 2.6, 0.8, 3.2% |

Only the run with 0.4% had handovers, which were [a regression](bugs/bug-8.136-host-pauses-cause-handovers.md). Both versions miss queries when their host stalls,
mostly as `overloaded`, and these noisy runs show no consistent difference. The fence check starts only after 15 s of pauses, or 5 s in an upgrade.
Churn on 400 simulated peers took 240 CPU-seconds under a profiler, against 250 for 0.4.0. So the host's load may explain the large run's misses, but that is not shown.

The handovers were a regression, [8.136](bugs/bug-8.136-host-pauses-cause-handovers.md). A second run, at commit b42565f, had the machine to itself, but not the host:

| Stage | Cores that the host took | Queries missed | Query p99 |
|---|---|---|---|
| Peak, 15 s each | 4.3; 9.9; 9.1 | 0; 33%; 6.5% | 52 ms; 3.0 s; 3.0 s |
| Churn, 20 minutes | 1.6 on average | 1.64% of 3.6 million | 3.0 s |

None of 945 checked answers was wrong, and no write failed, though one stalled for 18 s. During churn, 1 leader handed over and no running peer was demoted.
Of its 58,934 misses, 58,834 were `overloaded`. Release 0.4.0 also missed 22 to 70% on the default grid while its host took 3.7 to 9.7 cores, and on 24 peers with
pauses or CPU hogs neither version missed consistently more. So we suspect bursts of steal, but have not shown it: the report has no time series, and 0.4.0 did not run alternately.

A third run, with the source of 0.5.0, again had the machine to itself:

| Stage | Cores that the host took | Queries missed | Query p99 |
|---|---|---|---|
| Peak, 15 s each | 0.4; 0.2; 0.1 | 0 | 8.8; 5.2; 4.5 ms |
| Churn, 20 minutes | 2.0 on average, up to 8.2 for 5 s | 0.04% of 3.6 million | 90 ms |

None of 1,004 checked answers was wrong, and no write failed. 11 leaders handed over during the bulk load, and none during churn. So the peak stages miss nothing on a quiet host.
Churn was still worse than in 0.4.0's run, with twice its steal. The runs were not alternated, so a cost of the fixes is not excluded.
