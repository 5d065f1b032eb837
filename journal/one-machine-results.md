# One machine: 0.4 against earlier releases

**Problem.** 0.4 was tuned on small rings and in the simulator. Its figures for 1,000 peers and 12.5M `topics` descriptors
on 32 cores were measured last, with time for three runs of `benchmarks/one_machine.sh`. Each column is **one run**.

| | `1392e7e`, fitted | `8984c11`, default grid | 0.3.0 (`53c840f`), default grid |
|---|---|---|---|
| Virtual machine, and order on it | A, first | B, first | B, second |
| Wait of all vCPUs for the host; wall time, s | 213; 646 | 4,662; 514 | 5; 453 |
| Start, s | 71, with the fit | 89 | 31 |
| Load with rebalancing, rows/s | 69,000 | Timed out at 400 s | 60,000 |
| PSS after the load, mean / max, MiB | 80 / 96 | | 72 / 111 |
| Idle cores | 0.93 | | 1.02 |
| Peak load: cores | 15.4, 18.7, 15.2 | | 15.2, 14.9, 15.9 |
| Query p99, ms | 8.5, 32, 8.4 | | 7.6, 7.2, 7.7 |
| Write p99, ms | 18, 112, 17 | | 14, 17, 13 |
| Busiest peer's CPU / mean | 4.1, 4.9, 4.1 | | 2.8, 2.9, 2.8 |
| Queries only: cores | 6.9, 7.3 | | 8.7, 8.6 |
| CPU per query above idle, ms | 1.99, 2.11 | | 2.55, 2.52 |
| Peers contacted, mean / p99 | 2.4 / 8 | | 4.5 / 17 |
| CPU per write, from the difference in cores, ms | 17, 23, 16 | | 13, 12, 14 |
| Answers checked; all were right | 2,436 | 0 | 1,008 |

The runs differ in grid, machine and contention, so they show no gain and prove no regression. Writes, memory and the start
all look worse, and should be compared first. We did not trace the second stage's extra 3 cores.

**Failures.**

- The default grid's run lost 28% of its vCPU time to the host. The script kept only the end of the log, so we do not know
  whether the load or the settling was slow.
- We allowed `benchmarks/alternatives.py ckdtree` 70 s, and then 130 s beside a build. Both runs timed out without a figure.
- `embedding` and `blob` were not run.

## As published with 0.3.0

The levels are those of that release's targets. Several values in a cell are consecutive stages, and a semicolon separates runs.

### One machine: 1,000 processes on 32 cores, 12.5M descriptors

Peak load takes about 17 cores: 9 for the queries, 1.4 idle, and the rest for the writes. The two runs with `topics`
are of commits `99e4c34` and `66b2b24`. The hot topic, the restart and the stages without writes are all of the
latter. Apart from the profile's bounds, the settings are the defaults: 50 ranges of 20 peers.

| | Required | Goal | Measured | Level |
|---|---|---|---|---|
| Query p99 at peak load | 50 ms | 15 ms | 8, 12, 6; 8, 6, 9 ms | Goal |
| The same for `sphere` | 300 ms | 30 ms | 6, 6, 5 ms | Goal |
| The same for `blob` | 300 ms | 30 ms | 125, 102, 74 ms | Required |
| Highest query rate with p99 under 300 ms | 6,000/s | 15,000/s | With 500 writes/s, 6,000/s at 161, 160; 125 ms. Without writes, 9,000/s at 32 ms; 11,000/s saturated. | Required |
| CPU per query, over all peers, above idle | 3 ms | 1.5 ms | 3.01, 2.98, 2.93 ms. On a dedicated machine, 2.4; 2.6; 2.8 ms. | Required, narrowly |
| Peers contacted, mean / p99 | 7.5 / 32 | 5 / 20 | 4.6 / 17 | Goal |
| Sequential peer round trips, p99 | 2 | 1 | 2. `blob`: 3. | Required |
| Write p99 at peak load | 100 ms | 25 ms | 19, 27, 25; 22, 19, 101 ms. `sphere`: 75, 127, 10 ms. `blob`: 143 to 186 ms. | Required, but **missed in one stage** |
| Bulk load, rebalancing included | 50,000/s | 250,000/s | 59,000/s; 62,000/s. `blob`: 57,000/s. `sphere`: 62,000/s. | Required |
| Largest range / mean | 1.5 | 1.25 | 1.17; 1.16 | Goal |
| Busiest peer's CPU / mean, 30% of queries on one topic | 3 | 2 | 5.3, 5.3, 2.8, 3.03; 5.3, 5.8, 2.8, 2.9, 2.7, with a p99 of 6 to 39 ms | At the limit, and **missed for the first 40 s** |
| Start to all ranges serving | 300 s | 60 s | Empty: 27; 26 s. Restarted: 77 s. | Required |
| Memory per peer (mean PSS) | 80 MiB | 45 MiB | 74; 74 MiB after the load, and 66 MiB once writes have followed | Required |
| Idle CPU of all peers | 2 cores | 0.5 core | 1.4; 1.4 cores | Required |

```sh
topicring cluster up --peers 1000 --bounds 0 1 --data-dir DIR     # needs about 90 GiB of memory and 50 GiB of disk
BENCH="topicring bench --url-file DIR/cluster.json --descriptors 12500000 --processes 4 --warmup 5 --duration 15"
$BENCH --batch-size 10000 --settle-time 45 --query-rate 3000,3000,3000,6000 --write-rate 500
$BENCH --query-rate 3000,3000,3000,3000,3000 --write-rate 500 --hot-share 0.3
$BENCH --query-rate 3000,3000,3000,9000,11000 --write-rate 0
```

The bottleneck is the cost of a message in a process whose caches are cold: about 0.45 ms for each peer that a
query contacts, and 13 ms for a write to 20 replicas. The search itself is a tenth of a query's CPU or less.
With a hot topic, the busiest peers are at first the learners that move to its groups and copy their rows, at
about 10% of a core. [After that](one-machine.md#a-hot-topic) they are the leaders, at 5%.
`benchmarks/one_machine.sh` gave the figures of the dedicated machine.

With a [fitted grid](../docs/administrator.md#fit-the-grid) (`--sample`), a query contacts 2.7 / 11 peers.
`--group-size 10` halves the disk use, for
[a third more CPU per query](group-size.md). Compile the kernels first (`make install`): peers forked
from a process that compiled them use about 25 MiB more.

### Scaling

Queries only. Latency and CPU are at 1,000 queries a second, and at 3,000 for 1,000 peers. The load generator
shares the cores. The smaller exchanges ran version 0.2.0, on 8 cores each of a busy 32-core machine.

| Peers | Cores | Descriptors | Ranges | Peers contacted, mean / p99 | p99 | CPU per query | Highest rate tried with p99 under 300 ms | PSS |
|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 10 | 8 | 125,000 | 2 | 1.4 / 2 | 4.5 ms | 1.3 ms | 8,000/s | 57 MiB |
| 10 | 8 | 1.25M | 2 | 1.3 / 2 | 3.6 ms | 1.2 ms | 8,000/s | 157 MiB |
| 100 | 8 | 1.25M | 18 | 3.4 / 10 | 4.3 ms | 2.2 ms | 5,000/s | 38 MiB |
| 100 | 8 | 12.5M | 18 | 2.9 / 8 | 5.0 ms | 2.5 ms | 4,000/s | 157 MiB |
| 1,000 | 32 | 12.5M | 50 | 4.6 / 17 | 5.6 ms | 3.0 ms | 9,000/s | 66 MiB |

```sh
topicring bench --peers 100 --descriptors 12500000 --batch-size 10000 --settle-time 20 \
    --query-rate 1000,2000,3000,4000,5000 --write-rate 0 --warmup 3 --duration 10
python benchmarks/plot_rates.py     # needs matplotlib
```

Release 0.5.0 has the plot in docs/images/rates.png, and its data in benchmarks/results/rates.csv.

### Alternatives

CPU in ms per top-20 query, in one process, without replication or a network. Medians of three passes:
`pip install '.[alternatives]'`, then `python benchmarks/alternatives.py ckdtree faiss qdrant --descriptors N`.
At 12.5M each had its own run on an 8-core machine, and at 50M all shared one run on 32 cores.

| System | 12.5M | 50M | Wrong answers |
|---|--:|--:|--:|
| topicring, over 1,000 peers | 3.0 | 4.6 | 0 |
| SciPy `cKDTree`, presorted and static | 1.3 | 3.7 | 0 |
| faiss flat | 36 | 510 | 0 |
| Qdrant Edge, exact | 219 | 1,733 | 0 |
| Qdrant Edge, HNSW | 0.43 | 2.8 | 9.9%; 17% |

topicring's figures are from the machines above, where `cKDTree` took 1.9 ms at 12.5M and 4.9 to 7.1 ms at 50M.
faiss took 210 ms at 50M in other runs. Qdrant has four shards at 50M, because building one graph needs over 47 GiB.

## The slow stage, and the memory

We expected a periodic cause for the second stage: all leaders evict a load's deduplication records at about the same time,
and then trim their heaps or checkpoint. So 240 peers in groups of 20 on 8 cores, with 3M descriptors, got 720 queries and
120 writes a second for 200 s, right after their load. Each peer sampled its stack every 4 ms of CPU time. One run.

| Windows of 10 s | Query p99, ms | Steal time of all vCPUs, s |
|---|---|---|
| The three worst | 19, 12, 11 | 6.9, 5.1, 9.0 |
| The other 17 | 5 to 9 | 0.2 to 3.9 |
| Of those, the two with the eviction and its heap trim | 6, 6 | 0.3, 0.7 |

**The guess was wrong: the slow windows are those in which the hypervisor withheld cores.** Checkpoints were spread evenly,
0 to 2 a window, and one garbage collection took over 2 ms. The run above had 213 s of steal time, but it was not recorded
by stage, so this is the likely cause there and not a proven one. `topicring bench` now reports it for each stage.

Checkpoints probably do delay writes on a shared disk. Four groups on one disk all had a write p99 of 12 to 15 ms instead
of 6 to 9 in the one window of 15 s in which three of them used more CPU in their threads.

A peer's anonymous memory was 77 to 80 MiB for 70 s, and 66 to 68 MiB after the eviction. So the PSS "after the load"
includes about 12 MiB of deduplication records, whose rows have grown from 49 to 56 bytes since 0.3.0.
