# Fault runs of release 0.3.0 on separate machines

These runs predate member ids, three clocks and the bounded topology. [audit-0.4.md](audit-0.4.md) has the later ones.

## At 1,000 peers

Commit `66b2b24` ran 1,000 peers in 50 groups, with 50M descriptors, on 32 four-core virtual machines in
[four emulated regions](full-size.md). Their network was tunnelled and their speeds differed. One machine per
region recorded for 545 s: in all 3,000 queries, 500 writes and 500 lookups a second, and 1,500 rows a second
of growth. A sixth of the queries, and every lookup, directly followed a write. The ring made 17 handoffs.
Churn was 50% an hour, eight events at a time: 80 peers joined, 40 left and 40 were killed.

The checker found **no violation**. It compared every answer with an exact search.

| Attempts | In all | Complete | Partial | Error | No connection or response |
|---|---|---|---|---|---|
| Queries | 1,664,257 | 1,515,445 | 47,398 | 60,683 | 40,731 |
| Lookups | 269,681 | 256,109 | | 13,416 | 156 |
| Writes | 308,235 | 268,818 | 8,301 | 12,753 | 18,363 |

- The final listing had all 50,000,000 loaded descriptors and 840,897 written ones. So had the ranges in total,
  and all replicas of each range reported the same count.
- A region that was cut off acknowledged no write, and completed no read that started over 3.1 s into the cut.
- Before the faults, `topicring bench` compared 6,801 answers with brute force, at up to 42,000 offered queries
  a second. All were right.

The faults came in this order. Service returned without `topicring recover`. Up to the region's return, clients
tried another peer after 250 ms, or 3 s for a write.

| Fault | Queries | Longest write, with retries |
|---|---|---|
| Churn alone, for 59 s | 20 refused | 4.9 s |
| Power loss on a host of 31 peers, silent for 40 s | 2 refused. The worst 10 s had a p99 of 313 ms. | 6.6 s |
| Its restart | 282 refused on that host. All its peers were ready after 130 s. | |
| Meanwhile, twice: 2 voters killed in each of 4 groups | 2 refused. Each group had 5 voters after 7.0 to 9.7 s. | 5.2 s |
| A region cut off for 45 s | In the other three, 49 missed in the first 10 s, and none of 77,562 afterwards | 10.8 s in those three |
| Its return | That region refused some for 11 s. The others refused 2.1% in the first 30 s, and then none. | 6.8 s in those three |

Clients then waited for each response, and sent `timeout_ms=2000`. The counts include failures due to churn.

| Fault | Queries | Write attempts |
|---|---|---|
| All leaders paused for 8 s | In 30 s, 14 partial and 1,410 errors, including those sent to the leaders | 19% failed |
| 2 hosts paused for 14 s | On the others, none partial and 81 refused | 748 failed, in 6 s |
| 13 of 32 hosts cut off for 25 s, with most voters of 12 of 50 ranges | On the other 19: 43% complete, 48% partial, 9% refused. On the 13: 11% complete, 81% partial, 8% refused. | 38% failed on the 19 |
| After that partition | Some partial for 10 s, and one after 14 s. 34% refused in the first 10 s, 2.5% in the next 10 s, and 0.3% in the 40 s after that. | 9% failed, in 63 s |
| A host destroyed | On the others, none partial and 55 refused. Fully replicated within 9 s. | 470 failed, in 7 s |

The power loss killed the peers and dropped their unsynced writes; the watermarks were then deleted, as by
a reboot. No run on separate machines has stopped a monotonic clock; only the simulator and a test on one machine do that.

### Limits that this run shows

- **The end of a large partition briefly overloads the exchange**, including the side that was serving. When the
  region returned, 38 of its 250 peers also left their group and joined one as new.
- **A region that is cut off reports `overloaded`, and rarely `unavailable`.** Its hosts were saturated, while
  its clients sent 1.7 times the usual queries because of their failover.
- **A restart of many peers on one host is slow.** 31 peers with 1M rows each shared 4 cores, and those that
  were ready first refused queries while the others started.
- **A saturated peer can answer after `timeout_ms`.** Around the partition of 13 hosts, clients with a 2 s
  timeout waited up to 3.7 s for a query and 6.0 s for a write. Clients need their own deadline.

## Other faults on separate machines

Each row is one trial, and none had a violation. The run of `3d2720a` used an earlier,
[less strict](history-checker.md) checker; its queries through reachable peers were all complete.

| Commit | Peers, hosts | Fault | Result |
|---|---|---|---|
| `fcfc395` | 1,000, 16 | Churn; all leaders killed; power loss on 1 and 2 hosts; a one-way partition; slow disks; 139 handoffs | 2,621,145 answers were checked, on 1M descriptors. With all leaders killed, 286 were partial, in 3 s. |
| `fcfc395` | 1,000, 16 | Power loss on all hosts, whose disks were then read | Each of the 4,806 writes of the last 10 s was on at least 3 hosts, and 5 were on exactly 3. With all voters restarted, some answers were partial for 20 s. |
| `fcfc395` | 1,000, 16 | Power loss on all hosts; one voter of each of 2 ranges was not restarted | Those ranges had [no leader](../src/topicring/raft/README.md#recovery-elections) until it was, so 14% of the answers stayed partial. |
| `20e0b82` | 200, 5 | Churn; all leaders killed, then paused; power loss on 2 hosts, then on all | 138,239 queries were checked. Each of the last 1,406 writes was on at least 3 hosts, and 50 were on exactly 3 peers. |
| `d7ef45e` | 50, 5 | Power loss on all hosts, of which 2 never returned | `topicring recover` lost no acknowledged write. |
| `3d2720a` | 21, 7 | Wall clocks of 4 hosts off by ±1 hour and ±30 days for 40 s | Some writes were refused with `clock_skew` until the clocks were corrected. |
| `3d2720a` | 21, 7 | A full disk for 61 s | Some writes failed, for 2.3 s. Its peers were ready 16 s after space was freed. |

As a control, 216 peers whose logs did not sync lost power: the checker reported 449 violations.
