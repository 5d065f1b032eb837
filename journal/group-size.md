# Group size: 5, 10 or 20

With a fixed number of peers, larger groups mean fewer ranges. A query then contacts fewer peers, but
each write goes to more replicas, and each peer stores more. The default, `auto`, was first
`sqrt(peers / 10)` between 5 and 20: 5 up to 250 peers, 10 at 1,000 and 20 at 4,000. It was chosen from
query fan-out, before the cost of writes had been measured. A comparison at 240 peers kept it; a
[later one at 1,000](#at-1000-peers-with-cheaper-writes) replaced it.

## Method

240 peers with 3M `topics` descriptors, commit `5d44a36`, Python 3.11. Each of three 8-core AMD EPYC
virtual machines with 32 GiB ran all three sizes, in the orders 5-10-20, 10-20-5 and 20-5-10. Data and
traffic per peer and per core are close to those of 1,000 peers at peak load on 32 cores.

```
topicring cluster up --peers 240 --group-size SIZE --bounds 0 1 --data-dir ring
BENCH="topicring bench --url-file ring/cluster.json --descriptors 3000000 --check 300"
$BENCH --settle-time 45 --settle-timeout 180 --query-rate 750 --write-rate 125
du -sm ring
BENCH="$BENCH --load never --settle-time 0"
$BENCH --query-rate 750 --write-rate 0 --duration 20
$BENCH --query-rate 0.1 --write-rate 125 --duration 15
$BENCH --query-rate 750 --write-rate 125 --hot-share 0.3 --warmup 40 --duration 20
```

CPU per query and per write is summed over all peers, above the lowest of the exchange's four idle
measurements. Those taken directly after a stage reached 0.78 cores with groups of 5, and would have
understated that size's cost.

## Results

Each cell lists the three machines in the same order. Their speeds differ, so compare by position.

| Group size | 5 | 10 | 20 |
|---|---|---|---|
| Ranges | 44, 44, 44 | 24, 24, 24 | 12, 12, 12 |
| Load with rebalancing, 1,000 rows/s | 28, 33, 29 | 45, 31, 38 | 22, 19, 25 |
| PSS per peer, mean, MiB | 41, 41, 42 | 51, 51, 51 | 73, 71, 73 |
| PSS per peer, maximum, MiB | 78, 51, 103 | 57, 65, 63 | 139, 158, 163 |
| Disk of all peers, GiB | 3.2, 3.8, 3.8 | 4.6, 4.8, 4.6 | 10.7, 10.2, 9.0 |
| Idle cores after the load | 0.41, 0.56, 0.33 | 0.39, 0.42, 0.40 | 0.34, 0.38, 0.36 |
| Idle cores, lowest of four | 0.41, 0.49, 0.33 | 0.33, 0.42, 0.40 | 0.33, 0.35, 0.33 |
| **750 queries and 125 writes a second** | | | |
| Peers contacted, mean | 5.0, 5.0, 4.9 | 3.8, 3.8, 3.7 | 2.7, 2.7, 2.8 |
| Peers contacted, p99 | 18, 18, 18 | 12, 11, 11 | 7, 7, 7 |
| Query p50, ms | 3.6, 5.3, 3.9 | 3.9, 4.3, 4.4 | 3.4, 7.6, 5.8 |
| Query p99, ms | 28, 62, 25 | 22, 31, 30 | 17, 123, 41 |
| Write p99, ms | 45, 100, 43 | 42, 66, 65 | 40, 322, 90 |
| Cores in use | 4.56, 5.56, 4.79 | 4.82, 5.06, 5.21 | 4.79, 6.19, 5.88 |
| Busiest peer's CPU / mean | 1.9, 1.9, 2.1 | 2.2, 2.2, 2.7 | 3.6, 3.6, 3.4 |
| **Queries only** | | | |
| Query p50, ms | 3.1, 3.7, 3.4 | 3.1, 3.4, 3.4 | 2.7, 3.6, 3.2 |
| Query p99, ms | 6.6, 8.4, 7.6 | 5.6, 6.7, 6.1 | 4.4, 6.4, 5.1 |
| Cores in use | 2.84, 3.45, 3.07 | 2.52, 2.88, 2.81 | 1.95, 2.63, 2.37 |
| CPU per query, ms | 3.3, 3.9, 3.7 | 2.9, 3.3, 3.2 | 2.2, 3.0, 2.7 |
| **Writes only** | | | |
| Write p50, ms | 7.6, 7.5, 7.3 | 8.0, 8.3, 8.8 | 8.8, 12.5, 11.3 |
| Write p99, ms | 15, 15, 14 | 17, 19, 18 | 21, 44, 81 |
| Cores in use | 2.24, 2.22, 2.09 | 2.48, 2.65, 2.65 | 3.04, 3.85, 3.83 |
| CPU per write, ms | 14.4, 13.8, 14.3 | 17.0, 17.2, 18.2 | 21.9, 28.1, 28.8 |
| **Both, with 30% of queries on one topic** | | | |
| Peers contacted, mean | 5.3, 5.4, 5.6 | 4.1, 4.1, 4.0 | 3.1, 2.9, 3.2 |
| Query p50, ms | 3.7, 5.1, 4.4 | 3.6, 4.4, 4.5 | 3.6, 6.3, 6.9 |
| Query p99, ms | 11, 24, 19 | 16, 27, 25 | 73, 54, 104 |
| Write p99, ms | 25, 38, 34 | 32, 52, 49 | 209, 117, 187 |
| Cores in use | 4.37, 5.13, 4.78 | 4.37, 5.00, 5.11 | 4.89, 5.76, 5.89 |
| Busiest peer's CPU / mean | 2.3, 2.0, 2.2 | 2.2, 2.5, 3.0 | 3.6, 3.6, 3.7 |

Of 8,788 answers checked by brute force, none had a wrong, stale, lost or duplicated result. The only
misses were 5 queries refused as `overloaded`, in the second machine's first stage with groups of 20.

## What it shows

| Means of the three machines | 5 to 10 | 10 to 20 |
|---|---|---|
| CPU per query | -0.5 ms | -0.5 ms |
| CPU per write | +3.3 ms | +8.8 ms |
| Queries per write at which the larger group breaks even | about 7 | about 18 |
| PSS | 1.2 times | 1.4 times |
| Disk | 1.3 times | 2.1 times |

- **Without writes, larger groups are better** in CPU and p99, on every machine.
- **At 6 queries per write, 5 and 10 tie** in CPU, and their latencies overlap. Groups of 5 use less
  memory and disk. Groups of 10 loaded faster on two machines of three.
- **Groups of 20 are the worst for that mix.** They use the most CPU on every machine and load the
  slowest. The busiest peer uses 3.5 times the mean, probably because 12 leaders replicate all writes.
- **More replicas did not help the hot topic** at this rate: both p99s rose with the group size on
  every machine.
- Writes raise the query p99 far more than the group size lowers it: from 4-8 ms to 17-123 ms. The
  machines are then 57 to 77% busy, so much of that is probably contention for cores.

With groups of 5 and 10, the first stage had a higher p99 than the last one, despite the last one's hot
topic. So the first stage probably includes warm-up, even after 45 s of settling.

## First decision

`auto` stayed. At 240 peers it chooses 5, and these measurements agree. **They do not confirm its larger
sizes**, since sizes were not compared at 1,000 or 4,000 peers. The rest is reasoning only:

- Each contacted peer costs about 0.45 ms. A larger ring has a larger fan-out, so halving its range
  count saves more, while the cost of a write should stay the same. That favours 10 at 1,000 peers,
  narrowly.
- At 6 queries per write, groups of 20 must save over 3 contacted peers per query to match groups of 10.
  Here they saved 1, or 28%. The same share at 4,000 peers is about 3: no CPU gain, for twice the disk.
  This is the least supported part of the default.
- One machine cannot show the other reasons for larger groups: a replica in every region, and
  caught-up learners to replace a dead voter.

At this scale, `--group-size 10` saves CPU above about 7 queries per write, and 20 above about 18.

## At 1,000 peers, with cheaper writes

Once a learner's share of a write had fallen to about 0.45 ms ([write cost](write-cost.md)), we ran all three
sizes with 1,000 peers and 12.5M descriptors: commit `e839f87`, one 32-core virtual machine, one load each,
in the order 10, 20, 5. Tests ran on up to 6 of the cores meanwhile, which inflates the tail latencies.
Cells with three values are consecutive 15 s stages at peak load, the first directly after idling.

| Group size | 5 | 10 | 20 |
|---|---|---|---|
| Ranges | 181 | 101 | 50 |
| Peers contacted, mean / p99 | 8.5 / 43 | 6.4 / 30 | 4.5 / 18 |
| CPU per query, ms | 4.8 | 4.2 | 3.1 |
| CPU per write, ms | 11.4 | 13.9 | 15.6 |
| Cores at peak load | 24.3, 22.8, 22.8 | 22.9, 20.7, 20.6 | 21.7, 19.9, 19.2 |
| Query p99, ms | 15% refused, 90, 41 | 10% refused, 50, 20 | 78, 23, 15 |
| Write p99, ms | 1,655, 139, 60 | 885, 76, 33 | 188, 50, 37 |
| Mean leader's CPU / mean peer's | 1.2 | 1.5 | 2.3 |
| Idle cores | 2.4 | 1.6 | 1.5 |
| Load with rebalancing, 1,000 rows/s | 85 | 87 | 62 |
| Mean PSS after the load, MiB | 49 | 59 | 80 |
| Disk of all peers, GiB | 12 | 19 | 36 |

We had expected a tie between 10 and 20, from 0.5 ms for each further learner. Doubling the group added
only 1.7 ms to a write. A likely reason is that a group then gets 10 writes a second, so appends replace
more of its heartbeats.

**`auto` is now `peers / 50`**, between 5 and 20. It is unchanged up to 250 peers and from 4,000. Tail
latency and CPU per query matter most, and groups of 20 win both. They pay with memory (since cut to 66 to
73 MiB), twice the disk, a slower load, and leaders that are the busiest peers. An exchange with fewer than
about 2 queries per write, or with small disks, is better off with `--group-size 10`. Sizes between 10 and
20 were not measured.

In the ring model, 1,000 loaded peers merged from 101 ranges to 51 in 79 s, with the largest range at 1.19
times the mean.

Fewer ranges settle more slowly. In the model, a load in random order now settles 52 s after its end instead
of 0, and a sorted one after 94 s instead of 31. On processes, `sphere` loaded at 40,000 rows a second,
rebalancing included, and `topics` at 74,000.
