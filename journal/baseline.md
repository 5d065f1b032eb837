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
