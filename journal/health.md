# Health is progress

## The problem

In 0.3.0 a member was healthy if it answered heartbeats. One peer with a hanging disk, a closed port or a
thin uplink stopped a range's writes, while every peer reported itself ready. `lag.py` judged appends, for
leases only. Nothing judged syncs, links or the leader.

## Measurements

`benchmarks/gray_failures.py`: 5 to 11 real peers, each in a network namespace, on a 32-core machine with a
load average of 10 to 30 from other work. The faults are made with nftables, `tc tbf`, cgroups, and `strace`
delaying `fsync`. A healthy peer writes one row every 30 ms, and the *stall* is its longest time without an
acknowledgement. 0.3.0 has one run per case. The new code has two, with quorum reads and with leases.

| Fault | 0.3.0 | Now | What did it |
|---|---|---|---|
| `fsync` hangs on 2 of 5 voters, and a third leaves | "safe to stop"; stall from the leave to the end, 19 s | Not safe; `leave` refused; 0.1 s | Syncs are timed |
| The leader's dials fail; a batch | Stall to the end, 24 s | 1.0 s | Bulk messages take the other link |
| A firewall drops idle links | 30.7 s | 0.1 s | TCP keepalive |
| A voter restarts with its port closed | It leads; batches fail through 3 of 6 peers | None fails; it loses its role | Relays; the link check |
| A leader on 10 Mbit/s imports 16 MB | Failed after 30 s; stall 30 s; 43 MB sent | 22 to 23 s; stall 3.4 to 4.1 s; 26 to 27 MB | See below |
| The leaders' link is cut at a handoff's Commit | Stall to the end, 24 s | 7.1 to 7.3 s | Followers relay steps |
| A second process of a follower's name | Stalled for 15 of 30 s | It exits; 0.1 s | A ping before the hello |
| A newcomer behind an MTU black hole | A voter, by a split | Not admitted | A padded probe |
| The leader gets 10% of a core | Keeps its role; writes take 270 ms | Hands over in 4.3 s; 6 ms | The leader compares itself |
| A host's 2 voters die, and its learner 1 s later | No write 12 s later | Writes succeed | A confirmed, joint replacement |

In the simulator (`tests/simulation/test_health.py`), the code before this change fails the test of each fault;
that of the throttled leader only for lack of a report.
The stalls there are now 1.0 s for failing dials, 6.5 s for a 1 Mbit/s uplink, 2.0 s for the cut (15 s, to
the end, before), and none for a second process (up to 8.3 s before).

The cut cost 7 s on real processes, probably because the writer's own link to the new owner's leader was the
one that was cut. With the bounded topology, one run showed 2.1 s.

No peer logged an impairment in a bulk load of 400,000 rows and 45 s at 1,500 queries and 200 writes a second,
on 22 peers.

## Twenty minutes of peak load with churn

One run: 882 peers on 14 four-core virtual machines in four regions, 12.5M rows, 3,000 queries and 500 writes a second.
`tests.faults churn --share 0.0167` made 154 joins, 70 leaves and 70 crashes, among peers that took no client requests.

| Log line | Peers |
|---|--:|
| `demoting ...: unreachable`, all of them crashed | 13 |
| `demoting ...: slow_appends`, all of them running | 40 |
| `handing over the leadership` | 0 |
| `this peer is impaired`, counted once for each cause | 185 |

No write failed, and the slowest took 5.3 s. 0.17% of the queries were refused as `overloaded`, nearly all in the first 10 minutes.

The target, that no healthy peer is demoted, is not shown. The 40 were on 7 hosts, mostly in bursts: 9 of one host within 3 s.
Each of those hosts was 89 to 97% busy in its worst 10 s, of which the hypervisor took up to 12 to 42%. The other hosts peaked at 74 to 92%.
So the peers probably were late, but 10 s of lateness is a low bar for losing a vote.

### A longer limit for late appends

`slow_appends` now costs a vote after 60 s. Such a member holds no lease, is avoided by reads and campaigns last, so it
delays no write while 3 other voters are timely. In the simulator, with `load NAME --regions 4 --groups 4 --hosts 5`
(80 peers, the faulty host in every group), seeds 1 to 3:

| Fault | Figure | Limit of 10 s | 60 s |
|---|---|---|---|
| `slow-host` for 45 s | Voters demoted | 11 | 0 |
| | Write p99 of the 10 s windows after the first, ms | 438 to 676 | 440 to 693 |
| | Worst query p99 of a region in those windows, ms | 130 | 150 |
| `starved-host` for 30 s | Voters demoted | 11 | 1, as `unreachable` |
| | Write p99, ms | 612 to 1,261 | 572 to 1,231 |
| | Query p99, ms | 133 | 133 |

The first window is the same for both. A window has about 150 queries a region, so its p99 is noisy. A script also delayed
1 or 2 of 5 voters by 150 ms with 2% loss, and 20 s later killed the leader or a timely voter. The longest write stall of 40 runs
was 4.2 s with the old limit, and 4.4 s with the new.

The cost: for 50 s longer, the group counts on a late voter, changes no voter for its spread, and a `leave` may wait for a second learner.
The run on separate machines was not repeated, and it did not record how long the 40 stayed late.

### The same on one machine

The step `churn` of `benchmarks/one_machine.sh`, on `c0edaf2`: 1,000 peers on 32 cores, of which they used 13.6. Churn also hit the entry peers.
No running peer was demoted, no leader handed over, and no peer logged a warning. Each of the 47 demotions followed its peer's leave
by 0.2 to 1.2 s, or its crash by 4.7 to 7.1 s. docs/performance.md of release 0.5.0 has the other figures.

This meets the target, but does not show what the longer limit gains: the host was never full, and no member was reported late at all.
The bulk load before it did fill the host. There, 8 leaders handed over within 4 s for `cpu_starved`, and 1 for `slow_disk`. None lost its vote.

## The thin uplink, change by change

| Change | Import | Sent | Stall |
|---|---|---|---|
| Handover; a large write waits for its link, and is not repeated in flight (19 MB) | 36 s | 43 MB | 7 to 9 s |
| Old bulk links are reset, not closed; `TCP_NOTSENT_LOWAT` (16 MB from here on) | 25 s | 29 MB | 3.3 s |
| A large retry is relayed, not redirected; a probe counts partial frames as progress | 22 s | 26 MB | 3.1 s |

One copy takes 13 s, but that is not the floor. The HTTP responses cross the same uplink, and their ids take 106 bytes a
row (`benchmarks/footprint.py`), or 7 MB. That makes 18 s. The rest passes before the handover.

## Stalls at the leader, slow hosts and general overload

Four isolated faults were exempt from the simulator's liveness check. Of 24 seeds each, 10 stalled a write for over 10 s
under `mtu_black_hole`, 1 under `cpu_throttle` and none under `thin_uplink`.

| Problem | Change | Result |
|---|---|---|
| Only the sender of a large frame can tell that it does not arrive. | A write without a reply after 0.8 s has its relay and its leader check their links, with all witnesses at once. | 121 of 121 seeds pass. A request only after a timeout left 4 failures in 70. |
| A leader with 0.2% of a core feeds its own backlog: its timers ran 0.6, 3.4 and over 6 s late, while its heartbeats kept the followers content. | It resigns without a comparison, once its lag exceeds 80 s times its CPU share. It gets no lease while it lags. | See below. |
| A member had its whole round trip as an allowance, after the majority had synced. So 150 ms of added delay passed. | Only the distance beyond the majority's counts. A leader hands over if most round trips grow by 100 ms. | `load slow-host`, 80 peers, the host in every group: the write p99 of 10 s windows was 1,129 to 1,328 ms throughout. In three seeds it is now 565 to 1,484 ms until the demotion, after 10 to 30 s, and 445 to 559 ms then. |
| A slow leader delays its requests for syncs, and blamed the disks. | The member reports the age of its write in progress. | No false `slow_disk`. |
| A member that is throttled from its start has no short round trip. | It measures its lag in each new term, and then gets the distance of its region. | Tested with an injected lag only. |
| 1,008 real peers, 63 on 4 cores, 90% busy in a bulk load: 199 handovers for `cpu_starved` in 7 minutes, and 104 warnings of late appends. | A successor's host must be half idle. A leader on a full host gives no verdict for late appends. | Tested in the simulator only. |

Lag cannot tell a starved leader from a busy one on a full host, because the kernel wakes a mostly idle voter promptly.
Shorter confirmations failed: two measurements over 50 ms, or a limit of 50 s times the share, made the leader hand over
when every member had 2% of a core. A fixed limit on the share, 1.5%, missed a leader with 2%, and writes stalled for 11 s.
The kernel's TCP round trip would show a throttled member's distance, but a proxy would make a distant member seem near.

[write-stalls.md](write-stalls.md) has replaced the first two of these changes.

## Decisions

- **Only a minority is blamed.** While half of the members are impaired, leases lapse as in 0.3.0, but none is
  revoked and no voter is replaced. The cost: 3 disks of 5 that hang at once are not named.
- **A slow leader keeps its lease and its vote.** The first design treated it like any impaired member. With
  thin uplinks everywhere, that would demote one healthy voter after another. A wrong guess now costs one
  handover, and a group makes at most 2 in 10 minutes.
- **CPU time tells starved from busy.** A write-hot leader lags too, and its successor would lag alike.
- **A member checks its own links.** If each new leader dialed its members, every election would start up to 80
  handshakes.
- **No `TCP_USER_TIMEOUT`.** Together with keepalive, it would close an idle link after one lost probe.
- **Founding voters must have copied a range.** A split used to take learners that were still copying, which
  saved a copy. The cost for a large bulk load is not measured.
- **The early release needs no clock.** The holder cancels its requests and reports the last one. The leader
  stops waiting unless it has granted a later one. `formal/release.pml` finds a stale lease without either
  half, or if a new lease does not clear the report.

## Wrong guesses

- A threshold of 40 ms of timer lag found the throttled leader on real processes, whose cgroup stalls it for
  90 ms, but not in the simulator: shedding holds the lag near 12 ms there, while write batching starts at 4 ms.
- After the handover, writes still took 70 ms. The throttled follower delayed every reply alike, so its delay
  counted as distance. A minimum over 2 minutes fixed nothing with leases on, since the writes were in phase
  with the throttling. A member that reports a lack of CPU now gets no allowance for distance.
- Closing a link does not stop its traffic: the kernel went on sending megabytes of obsolete entries.
- The black hole's newcomer was not promoted by mistake. It became a voter by founding the group of a split.
