# Where the time goes

## The question

One machine has neither the disk for 250 million realistic rows nor separate hosts to lose. Do 200 ranges of 1.25M rows load, answer at harvest load and
repair themselves on small machines, and what limits each phase? A rehearsal with a tenth of the machines and rows came first, and then one region.

One region has groups of 5 and one round trip time. So a second question needs the full size: what do 20 copies in four regions cost, with a page cache of half the data?

A third question follows the changes that those runs prompted: does one region now meet its targets, and which limit comes next? And with separate
hosts, do [delegated queries](delegation.md) meet the crowd, and does a region's return still cost the others misses?

**Method.** `benchmarks/record_host.py` samples every host each 10 s, `time_table.py` tabulates the samples, and `trace_queries.py` sends queries with `explain` beside the load.
Each figure is from one run on shared virtual machines, whose speeds differ by a factor of 2. The network is emulated on the hosts' own cores, and is most of *other CPU*.
*Stolen* is time that the hypervisor withheld. Unless a section says otherwise, a client resends a query to another peer after 250 ms.

**The limits** are estimates. Founding: 8 doublings of the range count at about 2 s each, for an election and a few commits. A load: [the floor of a row](sealed-rows.md#the-floor), 50 µs with 5 copies and 155
with 20, on the cores that were not stolen. A query: two round trips, one to the entry peer and one to the ranges, and 2 ms of CPU in sequence. The highest query rate: 0.5 ms of kernel and 0.2 of messages
for each of 19 ranges, on those cores.

## One region, release 0.6.0: 1,000 peers on 100 two-core hosts (93a9de11)

180 ranges in groups of 5, 250M `embedding` rows with realistic metadata, a round trip of 20 ms, and Python 3.14. Each stage is 60 s of 500 writes and 5,000 harvested rows a second, which the harvest
always got. All but the last have 50% churn an hour. No query was resent. None of 1,388 checked answers was wrong. A peer took 338 MiB, and at most 584.

| Phase | Took | Limit | Half; 90%; last | Peers' CPU; other CPU; stolen; disk; idle, % | Why the last were last |
|---|---|---|---|---|---|
| Founding, after the first host | 39 s | 15 s | 38; 39; 39 s | | Groups split in turn. |
| Load | 665 s: 376,000 rows/s | 69 s | The loaders: half at 647 s, the last at 665 s | 46; 20; 7; 1; 27 | Each batch needs every range. The busiest host was 10% idle. |
| 750 queries/s, two stages | p50 68 and 58 ms; p99 165 and 141 ms; no miss | 42 ms | | 18; 13; 8; 0; 61 | Hosts with up to 44% stolen |
| A crowd of 2,500/s, two stages | p50 104 and 94 ms; p99 247 and 237 ms; 0.003 and 0.04% missed | No miss | | 36; 22; 7; 0; 35 | The same. The busiest host was 18% idle, against 4% before delegation. |
| 750 queries/s, with a host destroyed | p50 64 ms; p99 179 ms; 0.31% missed | No miss | | 22; 14; 8; 0; 55 | 138 of the 140 misses were timeouts. Its 10 ranges had 5 voters again after 40 s. |

Those timeouts were probably queries sent to the destroyed host itself, which had 1% of the URLs: this run's load generator waits 3 s and tries no other peer. With resends, the run below missed 0.004%.
The generator does not record a miss's URL, so that is not proven.

What remains is the cost of a row, at ten times the floor, and a query's second round: under load, a peer stops predicting the radius.

## Four regions: 252 peers on 28 two-core hosts (bec95527)

46 ranges in groups of 5 to 7, with 5M realistic rows, and round trips of 20 to 160 ms. One region was cut off for 80 s. No query was resent. The figures are the other three's, and none of 1,475 checked answers was wrong.

| Load | Before: p99; misses | While it is cut off | At its return |
|---|---|---|---|
| In proportion to the target's 4,000 peers: 190 queries, 32 writes and 310 harvested rows a second | | 289 ms; 0.02% | 406 ms; none |
| That of one region: 750, 500 and 5,000 | 251 ms; 0.02% | 1.5% missed | 272 ms; none |

The heavier run came first, and left 41 ranges. Its cut cost few misses at once. But 30 s later the groups, which had few learners to promote, began to merge: hosts sent 14 MB/s instead of 3, and went from 35% idle to 15%.
Nearly all misses were refusals during those copies (known issue 6.20). Groups of 20 promote learners instead.

## One region again: 1,000 peers on 100 two-core hosts (62d7b287)

The same cluster and data as [the first run](#one-region-1000-peers-on-100-two-core-hosts-eeb13a0d), with Python 3.14 instead of 3.11. None of 1,764 checked answers was wrong. A peer took 336 MiB, and at most 755.

| Phase | Took | Limit | Half; 90%; last | Peers' CPU; other CPU; stolen; disk; idle, % | Why the last were last |
|---|---|---|---|---|---|
| Founding | 59 s | 15 s | 41; 42; 59 s | | Groups split in turn. |
| Load | 800 s: 312,000 rows/s | 69 s | The loaders: half at 702 s, the last at 800 s | 42; 17; 7; 1; 34 | A few entry hosts. The busiest had 32% stolen. |
| Harvest load, 750 queries/s, two stages | p50 69 and 57 ms; p99 185 and 145 ms; no miss | 42 ms | | 19; 13; 8; 0; 60 | Hosts with up to 48% stolen |
| The same, with a host destroyed | p50 62 ms; p99 232 ms; 0.004% missed | 42 ms | | 21; 13; 8; 0; 58 | Its 10 ranges had 5 voters again after 54 s. |
| 1,500 queries/s | p50 68 ms; p99 229 ms; 0.01% missed | 42 ms | | 27; 16; 8; 0; 49 | |
| A crowd of 2,500/s, resent after 250 ms | p50 119 ms; 9.9% missed | No miss | | 40; 24; 8; 0; 28 | 14% of the queries were resent. In episodes of 2 to 3 s, up to 96% were refused. |
| The same, not resent, without churn, two stages | p50 88 and 78 ms; p99 295 and 268 ms; 0.12 and 0.07% missed | No miss | | | The harvest fell to 4,200 and 4,600 rows a second. |

**A wrong guess.** We let the load generator resend a query after 250 ms, to cut the tail of starved entry hosts. Near capacity, that feeds back: a slow second causes resends, which slow the next.
No client of ours resends so early, so the crowds of the two earlier runs were harder than a real one. The first bottleneck that remains is the starved entry host.

## Full size: 4,032 peers on 224 three-core hosts in four regions (2983935c)

200 ranges in groups of 20, and 250M `embedding` rows with realistic metadata. Round trips are 20 ms in a region and 80 to 160 between regions. Each stage is 60 s of 500 writes and 5,000 harvested rows a second, and
the first four have 50% churn an hour. The harvest ran up to 21 s behind the stages' schedule. None of 1,490 checked answers, all from one region, was wrong. A peer took 286 MiB, and at most 464.

| Phase | Took | Limit | Half; 90%; last | Peers' CPU; other CPU; stolen; disk; idle, % | Why the last were last |
|---|---|---|---|---|---|
| Founding | 126 s | 15 s | 105; 107; 126 s | 27; 11; 9; 0; 54 | Waiting: groups split in turn, after fixed delays. The last host started 52 s late. |
| Load | 1,320 s: 189,000 rows/s | 65 s | All hosts at 1,320 s. The loaders at 1,290; 1,308; 1,320 s. | 30; 14; 11; 1; 45 | Waiting for slower machines. About 7 hosts, most with half of their time stolen, had impaired members in 35 groups. Each batch needs every range, and 81% of the responses refused some rows. |
| 3,000 queries/s | p50 75 ms; p99 330 ms; 0.03% missed | 42 ms | | 27; 15; 10; 0; 48 | A slower machine as the entry peer. 1.5% of the queries were resent after 250 ms, which sets the p99. Of the slowest 1%, a third entered at one host that was 5% idle. |
| The same, with a host destroyed | p50 90 ms; p99 389 ms; 0.06% missed | 42 ms | | | |
| The same, with a region cut off: the other three | p50 93 ms; p99 389 ms; 0.09% missed | 42 ms | | 32; 15; 15; 0; 38 | The harvest fell to 2,700 rows a second. The cut-off region answered almost nothing, as it must. |
| Its return: the other three | p50 93 ms; p99 469 ms; 0.18% missed | 42 ms | | | The worst 10 s had a p99 of 1 s. |
| 6,000 queries/s | p50 94 ms; p99 391 ms; 0.19% missed | 42 ms | | 36; 17; 11; 0; 36 | Again starved entry hosts. The harvest fell to 3,900 rows a second. |
| 10,000 queries/s | 55% missed; 3,200/s in time | 45,000/s | | 48; 21; 13; 0; 18 | Hosts ran 173,000 searches a second, enough for 7,500 queries. Clients resent 59% of the queries. One host was lost near the end. |

A single write had a median of 328 ms and a p99 of 1.2 s at 3,000 queries a second. A loaded row cost the peers 1.07 ms, or 53 µs for each copy, and each copy wrote 2.7 KB to disk.
Since the run of one region, the leader [compresses each row once](sealed-rows.md), held writes [share an entry](merged-entries.md), and calls avoid hosts that lag. The last of these works:
the six most starved hosts served 55 to 110 searches a second, against a mean of 323.

### What stands in the way

No phase is within twice its limit, except for the median query.

1. **The query tail is at the entry.** The ring routes around a slow replica, but a client picks its entry peer blindly, and that peer sends and receives 26 calls on a starved host. Untried: responses that
   carry the peer's lag, so that clients avoid it; and a starved peer that passes the whole query to a partner. A shorter client timeout would also lower the p99, but it adds load in a crowd.
2. **A crowd wastes searches.** One refused call of 23 fails a query after the others have run, and a resent query runs twice. Admission sees one host's lag, not the ring's.
3. **A load waits for its slowest members,** while the mean host is 45% idle. [By the code](write-congestion.md), a member that takes 1 MiB a second keeps its lease, so every commit waits for it. Untried: no lease
   for such a member during a load, and learners that copy files afterwards. The second would also remove most of the CPU.
4. **Queries are not most of the CPU.** From 3,000 to 6,000 queries a second, 56 more cores served 62,000 more searches: 0.9 ms each, though the harvest slowed and the churn had ended. By that figure, over half of
   the 175 cores at 3,000 went to the harvest, writes, churn, merges after the load and idle cost. This run did not separate them.

## One region: 1,000 peers on 100 two-core hosts (eeb13a0d)

180 ranges in groups of 5, 250M `embedding` rows with realistic metadata, and a round trip of 20 ms. None of 1,082 checked answers was wrong.

| Phase | Took | Limit | Half; 90%; last | Peers' CPU; other CPU; stolen; disk; idle, % | Why the last were last |
|---|---|---|---|---|---|
| Founding | 111 s | 15 s | 41; 51; 111 s | 17; 9; 7; 0; 69 | Waiting: groups split in turn, after fixed delays. The last host started 44 s late. |
| Load | 1,409 s: 177,000 rows/s | 69 s | All at 1,409 s | 48; 15; 9; 1; 27 | Every batch waits for every range, so the slowest hosts set the pace. They led nothing, and were 7% idle; the fastest were 44% idle. |
| Harvest load, 750 queries/s | p50 88 ms; p99 344 ms; 0.006% missed | 42 ms | | 29; 15; 12; 1; 43 | All calls of the slowest 1% were slow, with a mean of 138 ms: the entry host was starved. Up to 49% of a host was stolen. |
| The same, with a host destroyed | p50 87 ms; p99 360 ms; 0.03% missed | 42 ms | | | No range listed an unreachable member after 106 s, with churn continuing for part of that. |
| A crowd of 2,500 queries/s | 76% missed; 200/s in time | No miss | | 55; 25; 12; 0; 7 | Hosts ran 42,000 searches a second, enough for 1,800 queries. One refused call of 24 wastes the others. |

| Measured | |
|---|---|
| The peers' CPU for a loaded row | 540 µs. A follower took 60 µs on the fastest hosts, and about 115 on the slowest. |
| Disk writes for each copy of a row, which stores 0.56 KB | 4.4 KB |
| A median query | 27 calls, 2 of them hedges. The mean call took 29 ms, and the slowest 54. |
| The peers' CPU for one more search | 2.2 ms, of which the search kernel has a fifth. In the rehearsal, reading cold payloads through the thread pool had 45%. |

**Wrong guesses.** We had tuned queries on tiny rows in memory, where a call costs 0.4 ms. With a predicted radius, every range reads and sends payloads for hits that mostly lose.
And we had tuned loads with large batches for one range. A batch of 10,000 random rows gives each of 180 ranges 55, so the cost of each append matters more than that of each row.
The rehearsal hid that: it loaded 43,000 rows a second on a tenth of the hosts, which predicted 430,000.

## One machine: 1,000 peers on 32 cores

`benchmarks/one_machine.sh parts harvest`, with `embedding` rows, on a Xeon. Cores of all peers, including 1.8 when idle; one run each.

| | 2f27f30b, 6M rows | c9cad4be, 12.5M rows |
|---|--:|--:|
| 3,000 queries a second | 16.7 | 20.7, beside merges and index builds after the load |
| 500 single writes a second | 7.8 | 9.2, likewise |
| 5,000 harvested rows a second | 14.7 | 7.6 |
| All three, with churn: queries missed; answered in 300 ms, a second | 83%; 44 | 17%; 2,144 |
| Harvested rows a second in that stage | 111 | 699 |
| Leaders that handed over | 67 | 0 |

With Python 3.14 at 62d7b287, the three parts took 15.0, 6.6 and 6.9 cores, and all together 25.0. Then 0.79% of the queries missed, the p99 was 688 ms, and the harvest got 4,307 rows a second.
The mean load fitted, but its variance did not: three episodes of 4 to 6 s had all the misses, and between them the median was 4 ms with 8 idle cores.

[Ending holds with each group's heartbeat](heartbeat-holds.md) removed those episodes. At 7d25a007, for 180 s with 50 churn events, the median was 4.2 ms, the p99 38 ms, and that of the worst 10 s 59 ms.
3 of 540,221 answers were partial, the harvest got all 5,000 rows a second, and the peers took 22.8 cores. None of 1,106 checked answers was wrong. The price is a single write's median of 268 ms, and p99 of 786.
That run also had [a later hedge](delegation.md) and fewer releases of the heap, and its queries alone took 13.0 cores instead of 15.0, so the changes' own gains are not separated.
