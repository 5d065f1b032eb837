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
