# Harvest load on 1,000 peers

## Problem

Release 0.6.0's README stated a p99 of 38 ms at harvest load, from one run. An independent generator found 430 to 500 ms, with 1 to 2% misses, and one ring got worse from stage to stage.
The aim was a p99 of 100 ms with 0.01% misses, the whole harvest, 19 cores for the peers, and a single write's p99 of 300 ms.

**Method.** `benchmarks/one_machine.sh` with `PROFILE=embedding SAMPLE_SIZE=100000`, on 32-core AMD EPYC virtual machines with Python 3.11. Each minute, 3 peers are killed, one of them a leader, and 3 join.
`role_costs.py` samples the scheduler's statistics. No checked answer of any run was wrong. Fewer rows make the job harder: a query needs 11.4 ranges with 12.5M rows, and 12.8 with 6M.

The machine's speed depends on its host. One build missed 19% and, 20 minutes later, 0.8%. The start of its peers, which is CPU-bound, took 110 and 60 s. So only alternating runs compare builds.

## Where the time went (686dfe63)

12.5M rows, two stages of 60 s on one ring, with 17 joins, kills and leaves a minute. The first missed 1.3% with a median of 29 ms. The second missed 9.3% with 77 ms, and took half of the harvest.

| Part, alone | Cores above idle | Floor | How the floor is counted |
|---|--:|--:|---|
| 3,000 queries a second | 14.3 | 7.5 | For each of 11.4 calls, [109 µs of TLS and system calls](message-cost.md#roofline) at the replica, 35 at the coordinator and 55 of kernel; 0.2 ms of HTTP |
| 500 single writes | 6.1 | 1.3 | 12 messages of 109 µs, 3 fsyncs of 0.3 ms and 20 table updates of 20 µs |
| 5,000 harvested rows | 3.8 | 0.7 | [400 µs a second for each member](member-costs.md), and 2,700 messages a second |
| Idle | 1.8 | 0.2 | One heartbeat and reply a second for each peer |
| Sum | 26.0 | 9.7 | The generator takes 3 more, and the machine saturates at about 28 busy cores. |

| Windows of 10 s in the second stage | Busy cores | A learner's ms a second: on its loop; in threads; waiting for a core | Disk writes, MB/s | Available memory, GB |
|---|--:|--:|--:|--:|
| The best | 25.1 | 22; 0.7; 58 | 128 | 29 |
| The worst | 30.0 | 22; 3.9; 520 | 223, then 453 | 16 |

So the peers wait for a core, and hardly for the disk or each other. The interpreter had half of the busy samples, and Linux a fifth.

**Why the ring got worse.** The saturated windows are those in which all members merged and wrote their tables at once ([10.330](bugs/bug-10.330-simultaneous-merges.md)), with no slack to absorb it.
A member itself [accumulates nothing](member-costs.md). That is a correlation: we did not switch the merges off on that ring. The ring also read 150 MB/s, most of it for the periodic check of files.

## Smaller groups

5M rows, one stage of 45 s, three alternating runs on an otherwise idle machine.

| | 0.6.0, groups of 20 | 686dfe63, groups of 10 |
|---|--:|--:|
| Ranges that a query contacts | 12.5 to 12.8 | 18.8 to 18.9 |
| Misses | 92, 73, 71% | 71, 70, 74% |
| Harvested rows a second | 130 to 149 | 756 to 815 |
| The peers' cores | 26.9 to 29.7 | 24.9 to 25.6 |

Both collapse. With 1,000 peers, smaller groups mean more ranges, and the 6 further calls of a query take about 5 cores. That is more than all the copies cost, and groups of 5 would need about 29 calls.
The 250 peers in groups of 5 that had passed kept 45 ranges. So `auto` stays, with [standby members](standby-members.md), and `--group-size` remains the other design. We did not compare the two on a hot topic.

## The first build with standby members was worse

At 0a42e406, with 12.5M rows, 28% of the queries were refused. Alone, queries took 14.7 cores, single writes 4.6 and the harvest 2.8. We had expected standby members to pay for
[having no holds](group-commit.md#wrong-guesses). But 0.6.0's holds of 1 s had already made writes cheap exactly at saturation, so the sum there was no lower. A hold of 150 ms on a busy host came back.

## Variants on one ring

One build switched between variants at run time, every 7 to 20 s, with 6M rows. Cores are those of the event loops.

| Variant | Queries alone: cores, three turns | Harvest load on a quiet host: cores; p99, ms; misses, one turn of 15 s each |
|---|---|---|
| Readers share the calls evenly | 14.9, 17.6 | 22.5; 397; 0.2% |
| [Turns on duty](readers.md) | 15.3, 15.0, 18.8 | 22.6; 163; none. With the usual scheduling policy: 22.5; 176; none |
| Every peer calls one reader of each range | 15.8, 13.5, 16.8 | 22.3; over 3,000; 1.7% |
| The entry peer passes the query to its group's reader on duty | 14.9, 15.1, 16.0 | 22.4; 465; 0.3% |
| It passes the query to the home range's reader | 16.8, 17.3, 16.1 | Not run |
| Turns on duty, and single writes held for 500 ms | | 22.5, 22.8; 70, 257; up to 0.01%. Usual policy: 22.2; 387; 0.1% |
| That hold, even shares and no standby members | | 23.0; 143; none. Usual policy: 24.4; 231; 0.02% |

The last column has `SCHED_BATCH` unless stated. No variant's CPU differs beyond the drift between turns, and one turn's p99 mostly reflects whether a peer was killed in it. None was kept.

**Wrong guesses.**

- **That 50 warm processes would be far cheaper than 1,000 cold ones.** A step is 3 to 17 times faster in a warm process. But wake-ups fell only from 55,000 to 50,000 a second, and a busy reader gets only its fair share of a saturated machine.
- **That the scheduler wasted the last cores.** 4 were idle while 300 processes waited. Pinning each peer to 1, 2 or 4 cores used 1 to 3 more of them, on a slow host, and the ring still refused queries.
- **That a reader loses its turn with each reply.** Half of a saturated reader's wall-clock samples were in `write`, where the woken coordinator preempts it. `SCHED_BATCH` prevents that: it saved 7 to 10% of the wake-ups, and had the lower p99 in
  3 pairs of 3. That is too little evidence for a policy that would delay a real peer behind its host's other processes. It is the first thing to try again for `cluster up`.

## Result (b19bbfe8)

12.5M rows, one run of 5 minutes on a mostly quiet host. The median was 12 ms, 1.7% of the queries were refused, the harvest got all its rows, and the peers took 23.8 cores. A single write had a median of 101 ms and a p99 of 1 s.
One of the 15,034 misses was partial, so the 15 kills cost almost none. The refusals came in 9 episodes of 1 to 30 s, the longest while the hypervisor took up to 1.4 cores. Each ended by itself. Between them, the p99 of a second was mostly 15 to 150 ms.

| Role, in a window without refusals | Peers | Cores | ms a second: on its loop; in threads; waiting for a core | Wake-ups a second |
|---|--:|--:|--:|--:|
| Leader | 49 | 2.6 | 49; 4; 140 | 110 |
| Other voter | 200 | 12.0 | 57; 3; 179 | 177 |
| Further reader | 38 | 1.8 | 44; 2; 138 | 141 |
| Standby | 711 | 7.4 | 10; 0.5; 36 | 32 |

| Part, alone; cores above idle, not alternated | 686dfe63 | Now | Floor |
|---|--:|--:|--:|
| Queries | 14.3 | 16.2, with 2.7 cores stolen; 14.7 at 0a42e406 | 7.5 |
| Single writes | 6.1 | 4.3 | 1.3 |
| The harvest | 3.8 | 3.5; 2.8 at 0a42e406 | 0.7 |
| Idle | 1.8 | 1.6 | 0.2 |

On `topics`, a query took 1.4 and 1.5 ms of CPU, as much as in 0.6.0.

## Against 0.6.0

Three alternating runs with 8M rows, on another machine, where peak load alone took 23.5 to 25.2 cores in both builds. A stage of 15 s at peak load began about half a minute after the bulk load, and one of 40 s at harvest load followed.

| | 0.6.0 | 57473403 |
|---|--:|--:|
| Seconds for which the virtual CPUs waited for the host | 369, 5, 60 | 12, 129, 164 |
| Peak load: misses | 10, 0.002, 0.03% | **17, 44, 8%** |
| A single write's median; p99, ms | 383, 377, 438; 2,540, 836, 1,028 | 112, 348, 76; 1,786, 4,555, 545 |
| Harvest load: misses | 97, 17, 63% | 59, 74, 65% |
| Harvested rows a second | 204, 619, 175 | 1,709, 283, 1,669 |
| A single write's p99, s | 30, 4.9, 23 | 5.5, 11, 7.4 |
| The bulk load, thousand rows a second | 80, 98, 86 | 104, 93, 86 |
| Idle cores | 3.3, 2.4, 1.9 | 1.6, 1.7, 1.4 |
| Memory after the load, MiB: mean; most | 71; 123 to 156 | 77; 91 to 100 |

So the new build was **worse for queries at peak load in all three pairs** ([10.403](bugs/bug-10.403-saturated-readers-refuse-queries.md)), and both collapse at harvest load. It is not shown to be the better default near saturation.

## What stands in the way

1. **Queries take 14 to 16 cores, and nothing reduced that.** Three quarters of their calls return no hit, and [no exact bound removes them](cold-calls.md). Each costs about 0.3 ms in a process with cold caches. With no write at all, they leave 3 of the 19 cores.
   Untried: passing a query from range to range with its hits, which halves the messages on a fast network; and groups of 40 whose standby members keep no table in memory, which need 8.3 calls.
2. **The saving on writes is about 2 cores on an idle machine,** and less at saturation, where 0.6.0 held them for 1 s. A leader's and a voter's profiles are flat.
3. **Latency rises abruptly at about 27 busy cores,** and shedding then wastes searches. A stolen core or two moves the ring across that point.
4. **A killed voter stops its range's writes for 3.5 s.** That, and the hold of 150 ms, bound a single write's tail.
