# 4,032 peers with standby members

## The question

Does the design with [standby members](standby-members.md) keep a p99 of 300 ms at 4,000 peers in four regions, where is its limit, and does it recover from beyond it?
One machine cannot say: it has neither the disk for 250M realistic rows, nor hosts and regions to lose. The layout is that of [the run of 0.6](where-time-goes.md), 224 three-core hosts with 18 peers each.
Fewer hosts would not hold the rows. A rehearsal with a tenth of the hosts comes first.

**Method.** 200 ranges in groups of 20, `embedding` rows with realistic metadata on a fitted grid, Python 3.11, and one institution for each host. Round trips are 20 ms in a region and 80 to 160 ms between regions; the client's 20 ms count.
One host had a broken network from its start and was removed, which left 4,014 peers. One `topicring bench` in each region sends 750 queries and 125 writes a second in one long stage, and one of them also the harvest.
A crowd is a second instance beside it, so that no pause hides the recovery. A query moves to another peer after 1 s without a reply.

Each figure is from **one run** on shared virtual machines, whose speeds differ by a factor of 2, and whose own cores emulate the network (most of *other CPU*). 0.6 did not run beside it; its hosts had 10% stolen, and ours 4%.
The limits are counted as [there](where-time-goes.md). We did not run the latency floor. None of 3,908 checked answers, all from one region, was wrong, and the ring ended with exactly its 250,000,000 rows.

## The rehearsal: 432 peers on 24 hosts

It found a mistake of ours: without `--institution`, all peers count as one operator, so reads poll the voters in other regions. The median was 169 ms instead of 48, and 4,000 queries a second got 73% refusals.
With institutions, 2,000 a second had a p99 of 133 ms, and of 4,800 a second 74% were answered within 300 ms.

## Where the time went (4fc9aca1)

| Phase | Took | Limit | Half; 90%; last | Peers' CPU; other CPU; stolen; disk; idle, % | Why the last were last |
|---|---|---|---|---|---|
| Founding | 106 s | 15 s | 100; 101; 106 s | 22; 9; 2; 0; 68 | Waiting: groups split in turn. |
| Load of 50M rows | 153 s: 330,000 rows/s; 279,000 with rebalancing | 12 s | The loaders: 150 to 153 s | | |
| Load of 200M more | 623 s: 320,000 rows/s, with no later handoff | 48 s | The loaders: 593; 616; 623 s | 37; 17; 3; 1; 42 | Each batch needs every range. The busiest host had 32% stolen, and was 10% idle. |
| 50M rows at peak load, 6% churn an hour, two minutes | p50 51 ms; p99 100 and 104 ms; no miss | 42 ms | | 15; 13; 4; 0; 70 | The worst region had 122 ms. Hosts had up to 37% stolen. |
| 250M rows at harvest load, 50% churn an hour, two minutes | p50 55 ms; p99 150 and 138 ms; 0.01 and 0.001% missed | 42 ms | | 23; 14; 5; 0; 59 | One region, whose p99 was about 220 ms. Two hosts had over 40% stolen. |
| The same, with a host destroyed | p99 126 ms; no miss | 42 ms | | | |
| With a region cut off for 75 s: the other three | p99 148 ms; 0.001% missed | 42 ms | | | The cut-off region answered nothing, as it must. |
| Its return: the other three | p99 201 ms; 0.008% missed | 42 ms | | | The returned region had misses for 10 s, and a p99 over 300 ms for 25 s. |
| 6,000 queries/s | p99 204 ms; 0.07% missed | 42 ms | | | The first 2 s |
| 10,000 queries/s | p50 89 ms; p99 381 ms; 0.29% missed; 98% in 300 ms | 45,000/s | | 40; 23; 4; 0; 33 | The first 3 s. Then the p99 was about 200 ms. |
| 20,000 queries/s | p50 434 ms; 31% missed; 32% in 300 ms | 45,000/s | | 51; 30; 9; 0; 10 | The hosts are full. They answer 14,000 a second, most of them late. |
| Back to 3,000 | The p99 is 135 ms from 4 s on. | | | | No leader handed over, and one voter was replaced, for the spread. |

The harvest got all its 5,000 rows a second. A query contacted 30 ranges with 50M rows, and 22 with 250M. A single write had a median of 286 ms and a p99 of 397 at peak load. A peer took 125 MiB, and then 296.

## The same ring on 1422a5c0

All 3,996 peers stopped at once and started on the newer code. Half of the hosts were ready after 45 s, 90% after 83 s, and the last after 117 s, the stop included. This code has the first version of the [shedding at entry peers](saturation.md).

| Queries a second | 4fc9aca1: p99, ms; missed; in 300 ms | 1422a5c0 |
|---|---|---|
| 3,000; the newer run had no churn | 150; 0.01%; 100% | 125; none; 100% |
| 6,000 | 204; 0.07%; 100% | 139; 0.001%; 100% |
| 10,000 | 381; 0.29%; 98% | A miss; **1.2%**, in the first 5 s; 97% |
| 20,000 | A miss; 31%; 32% | A miss; 40%; 41% |
| Seconds until the p99 is back | 4 | 6 |

## What stands in the way

1. **A crowd's first seconds.** Only the voters and a few learners read, and the others are called up seconds later. Until then, readers refuse beside idle members.
2. **Beyond the limit, queries wait too long before one is refused.** At twice the crowd, the ring answers 8,200 a second in time, where it can answer at least 9,800. With the newer code, the median swings between 170 and 800 ms every 4 s.
3. **The load is at 320,000 rows a second,** against a target of 400,000, with the mean host 42% idle. It waits for the slowest members, and each copy writes 2.5 KB to disk for each row. The newer code was not loaded at this size.
4. **The network emulation takes a third of the hosts' CPU,** so the ring's limit on real hosts is higher by an unknown amount.

## A second question: are crowds now served worse than by 0.6.0?

The runs above are single, and 0.6.0 has no standby members to call up. A quarter of the hosts, 1,008 peers in 50 groups of 20, is the smallest ring with those groups on separate machines.
Two rings, one of each build, share the hosts and run alternately.
The rings had 12.5M realistic rows, on 56 hosts in the same four regions. Each run restarted its ring, and sent 1,200 queries, 124 writes and 1,250 harvested rows a second, with two crowds of 25 s.

**We lost half of the runs.** Three of each build ran, but we gave the machines back without checking that the last copy of the reports had succeeded, although [an earlier entry](full-size.md) warns of that. These three had been copied before.

| | 9821305a, first run | 0.6.0 | 9821305a, second run |
|---|--:|--:|--:|
| Bulk load, rows a second | 120,000 | 101,000 | |
| 1,200 queries a second: p99, ms | 69 | 102 | 87 |
| 4,200: p99, ms; misses | 291; 0.06% | 136; 0.002% | 178; 0.04% |
| 12,000: answered within 300 ms, a second; misses | 5,930; 27% | 4,070; 33% | 5,020; 33% |
| Seconds until the p99 is back | 4 | 2 | 4 |

None of 881 checked answers was wrong. With one run of 0.6.0, this only suggests that the new build is better at rest and far beyond its capacity, and worse at the start of a crowd that fits.
The swings of the median are gone in this build. Over all six runs, its leaders handed over 4 times, and those of 0.6.0 6 times, restarts included.
