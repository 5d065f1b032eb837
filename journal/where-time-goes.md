# Where the time goes

## The question

One machine has neither the disk for 250 million realistic rows nor separate hosts to lose. Do 200 ranges of 1.25M rows load, answer at harvest load and
repair themselves on small machines, and what limits each phase? A rehearsal with a tenth of the machines and rows came first, and then one region.

One region has groups of 5 and one round trip time. So a second question needs the full size: what do 20 copies in four regions cost, with a page cache of a fifth of the data?

**Method.** `benchmarks/record_host.py` samples every host each 10 s, `time_table.py` tabulates the samples, and `trace_queries.py` sends queries with `explain` beside the load.
Each figure is from one run on shared virtual machines, whose speeds differ by a factor of 2. The network is emulated on the hosts' own cores, and is most of *other CPU*.
*Stolen* is time that the hypervisor withheld. A client resends a query to another peer after 250 ms.

## One region: 1,000 peers on 100 two-core hosts (eeb13a0d)

180 ranges in groups of 5, 250M `embedding` rows with realistic metadata, and a round trip of 20 ms. None of 1,082 checked answers was wrong.

| Phase | Took | Limit | Half; 90%; last | Peers' CPU; other CPU; stolen; disk; idle, % | Why the last were last |
|---|---|---|---|---|---|
| Founding | 111 s | 15 s | 41; 51; 111 s | 17; 9; 7; 0; 69 | Waiting: groups split in turn, after fixed delays. The last host started 44 s late. |
| Load | 1,409 s: 177,000 rows/s | 110 s | All at 1,409 s | 48; 15; 9; 1; 27 | Every batch waits for every range, so the slowest hosts set the pace. They led nothing, and were 7% idle; the fastest were 44% idle. |
| Harvest load, 750 queries/s | p50 88 ms; p99 344 ms; 0.006% missed | 42 ms | | 29; 15; 12; 1; 43 | All calls of the slowest 1% were slow, with a mean of 138 ms: the entry host was starved. Up to 49% of a host was stolen. |
| The same, with a host destroyed | p50 87 ms; p99 360 ms; 0.03% missed | 42 ms | | | No range listed an unreachable member after 106 s, with churn continuing for part of that. |
| A crowd of 2,500 queries/s | 76% missed; 200/s in time | No miss | | 55; 25; 12; 0; 7 | Hosts ran 42,000 searches a second, enough for 1,800 queries. One refused call of 24 wastes the others. |

**The limits.** Founding: 8 doublings of the range count at about 2 s each, for an election and a few commits. Load: 12 µs to parse a row, 8 to compress it once, and 12 on each of 5 members to decrypt,
checksum, index and write it once. That is 80 µs, on the 182 cores that were not stolen. These are estimates from the kernels' own times. A query: two round trips, one to the entry peer and one to the ranges, and 2 ms of CPU in sequence.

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
