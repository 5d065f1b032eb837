# 4,032 peers on 64 machines

Version 0.3.0 gave right answers at this size, with a p99 of 371 ms in its worst region, 30 idle cores, and a founding
that livelocked. Those figures are from other machines of the same kind; 0.3.0 was not run beside these runs.
docs/performance.md of release 0.5.0 has the layout, and the results of the second to fifth runs.

## Rehearsal: one region, 1,008 peers in groups of 5

Founding took 60 to 90 s. Loads ran at 22,000 rows a second on the default grid, and at 17,000 on a fitted one. We
had blamed skew, and the fitted ring showed that it was not the only cause: see [topology](topology.md). The same run had 199
handovers for lack of CPU while every host was full, which led to the rule that a successor's host must be half idle.

## First run (aee81bd): a failure

Peers were ready after 165 to 181 s. The load started at once, while the links were still opening.

- After 30 s, leaders compared their own fresh size with stale ones, and began about 70 handoffs every 10 s. About 2,300
  peers changed groups in a minute, at 400 handshakes each. The load took 80 s for its first 2.6M rows, and about 345 s in all.
- Those handoffs moved the boundaries off the tiles, so a query contacted 6 to 7 peers instead of 4.4.
- Five minutes after the load, 12 to 17 handoffs were running at each reading, probably to align the ring again. Each makes
  40 members index, checkpoint and rebuild landmarks, and every peer plan its links. Without traffic, the peers used about
  135 cores shortly after the load, and two sampled hosts still used 1.4 and 1.6 cores after the faults.
- At peak load, 3 to 6% of the queries were refused.

Our mistake was to start four minutes of faults without reading the idle figure first. Those fault figures say nothing.
The lesson stands, although the second run avoided the trigger: **nothing limits the handoffs of the whole ring**, and
alignment, which is never urgent, can take the CPU that queries need. A sorted load or drifting topics would start it again.

## Second run (d6dd980)

Leaders planned with gossiped sizes, the pairing no longer changed near 200 ranges, and the load started 70 s after
the ring was healthy. These changed together. Almost no peer moved during the load.

| Observation | Likely cause | Not tried |
|---|---|---|
| Founding took 345 s. After 2 minutes there were 37 ranges, with the seed host at 98% and five others at about 50%. | The first groups' leaders all start on the seed host. Machines were also added to the emulated network meanwhile. | Moving leadership off the seed host first |
| The load's end was followed by 30 s at 0.7 to 2.4 cores a host. | Compaction, and 800,000 fetches of landmarks | One fetch for each group, passed on to its members |
| Idle: 12.2 cores. Peak load: 49.2. | A short idle profile had 70% outside Python frames, and 11% in the balancer's plan. | Planning only after a change of the map |
| A region's return: 0.9 to 3.6% refused elsewhere, for 15 s | Every group lost a quarter of its members. Their links open, their logs replay and votes move at once. | One budget for that work across a host |
| The cut-off region answered `overloaded` 28,834 times and `unavailable` 9,201 times. | Reads that wait for their timeout probably use up the admission budget. | Refusing at once while most breakers are open |
| 16,000 queries a second: 1.0% refused, with a median of 57 to 68 ms | The slowest hosts saturate first. The floor with 4.4 groups took 10,000 a region at 100 ms. | Hedging only with spare capacity |

The delayed host was measured twice: its region's worst 5 s had a p99 of 105 ms in the first trial, and its worst 10 s
113 ms in the second, which began with the fault. The silent host also ran without churn, at a worst 5 s of 100 ms. That
was unintended: `python -m tests.faults churn` rounds 0.44 events on a host down to none. In the repeat, 26 peers were
killed and 26 joined within 45 s.

## Third and fourth runs: the default grid (034a36a), and fitted (f84a1cd)

Since the second run, [founding](founding.md), [relocation](relocation.md), the [HTTP server](http-server.md), the
[idle cost](idle-cost.md) and a [region's return](region-cut.md) had changed. These runs cannot separate their gains.

| | Default grid | Fitted |
|---|---|---|
| Founding; second run: 345 s | 105 s | About 120 s |
| Rows a second: load alone; with rebalancing | 188,197; 173,679 | 266,813; 245,077 |
| Ranges; mean and largest PSS | 201; 101 and 119 MiB | 200; 99 and 115 MiB |
| Peak load, p99 by region | 89, 105, 74, 83 ms | |
| p99.9 | 251, 178, 101, 120 ms | |
| 9,000 queries a second, p99 | 91 to 95 ms | |
| 12,000 a second, with about 93 cores | 141, 138, 864, 120 ms; 396 refused | |

The p99 at 9,000 a second was below the worst at 3,000, so stolen CPU probably set the latter. The floor is missing from
both runs: our load generator used the wrong ports, and then could not decode its responses. The fitted ring's query and
fault stages ran, but the machines were released before we had copied the results. Copy each stage's results when it ends.

## Fifth run: one region (d23e16b)

1,008 peers in groups of 5 founded 180 ranges in about 60 s, and loaded 50M rows at 158,000 a second. Idle, they used 3.3 cores.

| Queries; writes a second | p99, ms | Refused | Cores of the peers; of the 16 hosts |
|---|---|---|---|
| 750; 0 | 72, 64, 62 | 0 | 8.0, 9.7, 6.7; 14 to 17 |
| 750; 500 | 64, 63, 63 | 0 | 11.9, 11.8, 11.5; 21 |
| 3,000; 500 | 142 | 3 of 44,919 | 27; 42 |
| 4,000; 500 | | 15, 15, 13% | 37; 55, and 3.5 stolen |
| 5,000 and 6,000; 500 | | 22%, 22% | |

The stages without writes began a minute after the load, so they probably include fetches of landmarks. The hosts saturate at
about 3,400 queries a second, with a third of their CPU outside the peers, mostly in the network emulation. The floor had a p99
of 90 ms at 4,000 a second, and of 258 ms at 7,500.

**A fault costs less than its repair.** The 12 entry hosts' peers used about 9 cores without a fault, and 22 to 26 in the worst 10 s of one.

| Fault | Worst 10 s p99, ms | Peers that changed groups in 45 s |
|---|---|---|
| Delayed host, its voters replaced after 10 s | 202, 169, 200 | 33, 24, 28 |
| The same after 60 s (8d6c844), in the restarted ring below | 155, 168, 119 | None |
| Starved host | 87, 86, 82 | 4 to 6, left over from the delay |
| Silent host and churn | 161, 261, 239; 3, 1 and 0 misses | 24, 39, 33 |

The two rows of the delay did not alternate, and a delay of over 60 s still replaces the voters. A profile during a fourth silence had
13% in TLS handshakes, 7% in the balancer's plans and 3% in pairing. With six profilers on each, the hosts saturated, and about 1,070 queries were missed.
With groups of 20, a learner of the same group takes the vote, and no link changes. The second run shows that: 113 and 95 ms.

Two more weaknesses showed. Neither is fixed.

- **A rise in traffic moves peers.** From 3,000 a second on, about 7 peers in 10 s moved to the busiest groups, 60 in all. Within that
  stage, the peers went from 22 cores to 31, so the moves probably caused the refusals at 4,000. The mean member served 13 searches
  a second, which is not worth evening out. Untried: moving learners only above an absolute rate. Groups of 20, as at full size, get
  learners only above 250 searches a second each, so this stand-in understates their highest rate.
- **A staggered restart costs the alignment.** The hosts restarted over more than a minute. Groups with fewer than 5 live members
  merged meanwhile, in over 100 handoffs. In the next six minutes, a query contacted 5.2 peers on average instead of 4.3, and in the first 40 s
  7% of the queries were refused. The balancer cannot tell a host that is restarting from one that is lost.

A second `bench` checked 388 answers after that restart and during the faults. None was wrong.

## Version 0.3.0 at 1,000 peers

The manual's former sections, for comparison.

### Full size: 1,000 processes in four regions, 50M descriptors

Thirty-two 4-core machines, and one client machine per region. Emulated round trips are 20 ms inside a
region and 80 to 160 ms between regions, with 5 ms of jitter; the client's 20 ms counts. The emulation
shares the cores: at saturation, the peers got 73 of 128. This is one run of commit `66b2b24`, in which the
hypervisor took up to half of one machine's CPU. The fault rows are from the [recorded audit](fault-runs-0.3.md),
which adds 500 lookups and 1,500 new rows a second to peak load.

| | Required | Goal | Measured | Level |
|---|---|---|---|---|
| Query p99 at peak load | 200 ms | 80 ms | 97, 116, 92 ms. The best region had 84, 79, 80 ms. | Required |
| Worst 10 s p99, with 50% churn an hour and a machine losing power | 300 ms | 150 ms | 313 ms. The machine had 31 peers, and clients failed over after 250 ms. | **Missed** |
| Misses in that run | 0.1% | 0 | 0.008% | Required |
| A region cut off: misses in the other three, after 10 s | 0.1% | 0 | 0; but 2.1% refused in the 30 s after it returned | Goal |
| Write p99 | 1 s | 400 ms | 399, 406, 395 ms | Required |
| Longest write stall after a crash | 10 s | 4 s | 6.6 s; but 10.8 s when a region was cut off | Required |
| Back to 5 voters after 2 die | 60 s | 15 s | 7.0 to 9.7 s | Goal |
| Highest query rate with p99 under 300 ms | 10,000/s | 30,000/s | Of 12,000/s with 500 writes/s, 11,700 were answered in time and 1.3% were refused. 10,000/s ran only after the faults, on 954 peers, and 1.2% were refused. | **Missed** |
| CPU per query against presorted `cKDTree` | 1x | 0.5x | 4.7, 4.6, 4.6 ms without writes, against 4.9 to 7.1 on the client machines: 0.65x to 0.95x | Required |
| At 3x that rate: share of it answered in time | 70% | 90% | 13,400/s of 42,000/s, which is 111% of 12,000/s | Goal |

The slowest region limits the rate: reads stay in their region, and 79% of the refusals were in the one with a
slow or lost machine. The 313 ms are about the clients' failover timeout plus one query. On other machines
and with a lighter fault load, version 0.2.0 had a worst window of 98 ms and sustained 12,000/s.
[The two runs](wide-area.md) neither show nor exclude a regression.

The load ran at 125,000 descriptors a second, rebalancing included, but its first 3M rows took 140 s. Each peer
held 1M descriptors, in about 200 MiB of memory and up to 150 MiB of disk. A query contacts 4.6 peers on average,
and [predicts its radius](../src/topicring/coordinator/README.md#the-predicted-radius), so that only 0.7 to 4.5% took a second round.

```sh
# On each peer host:
topicring cluster up --peers 32 --data-dir DIR --exchange-dir EXCHANGE --join SEED --listen-host 0.0.0.0 \
    --advertise-host HOST --host HOST --region REGION --behind-tls-proxy
# Once:
topicring bench --url-file all.txt --descriptors 50000000 --duration 0 --processes 7 \
    --load-concurrency 8 --batch-size 10000
# In each region, followed by one `topicring bench --merge`:
topicring bench --url-file region.txt --descriptors 50000000 --load never --start-at TIME --check 600 \
    --query-rate 750,750,750,750 --write-rate 125 --warmup 8 --duration 30 --output REGION.json
```

The first stage is a warm-up. `python -m tests.faults churn` and `benchmarks/repair_time.py` drive the faults.

### 4,000 peers, simulated

Measured with version 0.1.0, which had the same keys, search plan and range count at this size.

| | Required | Goal | Measured | Level |
|---|---|---|---|---|
| Churn with every promise kept | 5% and 50% an hour | 300% | [All three](../tests/simulation/README.md), for 60 to 120 virtual seconds | Goal |
| Peers contacted at 50M, mean / p99 | 9 / 40 | 6 / 24 | 7.5 / 37 without radius prediction; 4.3 / 19 fitted | Required |
| Background traffic per peer | 5 KB/s | 2 KB/s | [1.5 KB/s](../tests/simulation/README.md) idle, without TLS and TCP, links partly warm | Goal, on those terms |
