# The baseline

The first version that ran end to end is tagged `baseline` (commit `200cfe3`). All speed work is
compared with it.

**Method.** One run per profile on an otherwise idle 32-core AMD EPYC virtual machine, Python 3.11:

```
topicring bench --peers 100 --descriptors 1250000 --profile PROFILE \
    --query-rate 3000 --write-rate 500 --duration 20 --processes 4 --check-listing
```

| | topics | blob | sphere | uniform |
|---|---|---|---|---|
| Query p50 / p99, ms | 3.3 / 7.0 | 3.2 / 6.8 | 2.9 / 6.0 | over 3,000 |
| Misses | 0 | 0 | 0 | 63% |
| Peers contacted of 18 ranges, mean / p99 | 3.5 / 10 | 4.4 / 10 | 2.3 / 8 | 18.6 / 24 |
| Write p99, ms | 14.1 | 12.1 | 12.9 | 15,991 |
| Cores in use | 14.3 | 15.5 | 12.1 | 30.2 |
| CPU per query above idle, writes included, ms | 4.7 | 5.1 | 3.9 | 27 |
| Load rate, rows/s | 172,000 | 170,000 | 106,000 | 189,000 |
| The same until the ring has settled | 29,000 | 25,000 | 24,000 | 39,000 |
| Largest range / mean | 1.19 | 1.15 | 1.20 | 1.13 |
| PSS per peer, mean / max, MiB | 69 / 234 | 63 / 161 | 90 / 582 | 63 / 113 |
| Idle cores | 0.24 | 0.25 | 0.24 | 0.25 |
| Answers checked | 2,000 | 2,000 | 2,000 | 758 |
| Wrong, stale, lost or duplicated | 0 | 0 | 0 | 0 |

**What it showed.**

- The parts, timed alone with warm caches, add up to well under 1 ms a query. The whole costs 4.7.
- `uniform` needs every range, which saturates the machine, and the exchange then collapses: 4
  answers a second arrive within 300 ms. Admission control sees only its own peer's event loop.
- Ten times the idle cost is already over the budget for 1,000 processes.

## Comparison with commit `5d44a36`

Three runs of each commit, alternately, on a separate idle 32-core machine (AMD EPYC, virtual, Python
3.11). `topicring demo` compiled the kernels beforehand. Every run is listed, in order.

```
topicring bench --peers 100 --descriptors 1250000 \
    --query-rate 3000 --write-rate 500 --duration 20 --processes 4 --json
```

| | `baseline` | `5d44a36` | Ratio of medians |
|---|---|---|---|
| Start-up, s | 14.5, 13.5, 16.6 | 8.7, 8.7, 9.1 | 0.60 |
| Load until the last acknowledgement, 1,000 rows/s | 157, 201, 247 | 178, 167, 138 | 0.83 |
| Load with rebalancing, 1,000 rows/s | 25.4, 22.3, 25.4 | 52.9, 41.4, 38.8 | 1.63 |
| Ranges | 18, 18, 18 | 17, 18, 18 | |
| Largest range / mean | 1.19, 1.19, 1.18 | 1.47, 1.18, 1.19 | |
| PSS per peer, mean, MiB | 67, 69, 65 | 45, 45, 44 | 0.67 |
| PSS per peer, maximum, MiB | 247, 244, 188 | 111, 78, 62 | 0.32 |
| Idle cores | 0.141, 0.163, 0.154 | 0.145, 0.139, 0.138 | 0.90 |
| Query p50, ms | 3.8, 3.9, 4.0 | 3.8, 3.6, 4.5 | 0.96 |
| Query p99, ms | 7.1, 7.5, 8.0 | 7.5, 7.0, 13.2 | 1.00 |
| Write p99, ms | 12.7, 12.9, 15.2 | 16.3, 16.8, 29.1 | 1.30 |
| CPU per query above idle, writes included, ms | 3.96, 4.18, 4.30 | 3.95, 3.76, 4.51 | 0.95 |
| Query and write misses | 0, 0, 0 | 0, 0, 0 | |
| Wrong, stale, lost or duplicated, in 2,000 answers | 0, 0, 0 | 0, 0, 0 | |
| CPU of the whole command, s | 663, 664, 627 | 548, 545, 607 | 0.83 |
| Time that virtual CPUs waited for the host, s | 12, 17, 10 | 5, 3, 139 | |

- **Better in every run:** start-up, load with rebalancing, and memory.
- **No confirmed change:** CPU per query, query latency and idle CPU. Their ranges overlap.
- **Worse in every run:** write p99. The cause was not investigated. The extra hop of a
  [relayed write](write-cost.md) is one candidate.
- The third run of `5d44a36` had CPU contention on its host, which probably explains its latencies.
- Its first run counted as settled, after 10 s without a handoff, with 17 of 18 ranges and a largest
  range of 1.47 times the mean. Its 52,900 rows/s therefore omits part of the rebalancing.

## After the work on writes and messages

The same comparison with `--duration 15`, three alternating runs each.

| | `baseline` | `0845cf3` | Ratio of medians |
|---|---|---|---|
| Cores at peak load | 13.1, 14.7, 12.3 | 9.5, 9.2, 8.8 | 0.70 |
| Query p50, ms | 4.3, 4.9, 3.8 | 3.7, 3.4, 3.3 | 0.80 |
| Query p99, ms | 18.0, 14.8, 7.2 | 8.6, 6.6, 5.9 | Ranges overlap |
| Write p99, ms | 38.7, 30.7, 14.7 | 16.6, 12.5, 13.7 | Ranges overlap |
| PSS per peer, mean, MiB | 63, 69, 68 | 41, 39, 40 | 0.60 |
| Idle cores | 0.166, 0.152, 0.155 | 0.128, 0.113, 0.109 | 0.73 |
| Start-up, s | 15.8, 14.4, 14.6 | 13.8, 11.1, 10.8 | 0.76 |
| Load with rebalancing, 1,000 rows/s | 31.6, 29.3, 29.0 | 36.5, 45.3, 34.5 | 1.25 |
| Load until the last acknowledgement, 1,000 rows/s | 198, 229, 230 | 131, 193, 177 | **0.77** |
| Time that virtual CPUs waited for the host, s | 59, 98, 9 | 41, 14, 6 | |

The load is acknowledged more slowly in every run, but settles sooner. The baseline had more contention on its
host; the least contended pair still has a ratio of 0.72 in cores.
