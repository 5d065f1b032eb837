# Three clocks, or none

## Problem

In 0.3.0 a lease rested on two monotonic clocks: the holder's and the coordinator's. An audit paused a leader and a
follower together with their clocks, and got 145 stale responses in 12 pauses. The manual stated that limit, but the
fault model now tolerates any two faulty institutions. `formal/deadlines.pml` shows the old rule's fault as
`WITHOUT_DEADLINES`. With the new check removed, `tests/faults/test_clock_stops.py` gets answers from isolated peers.

## Design

[The package's README](../src/topicring/raft/README.md#lease-modes) has the rules. Only the first option was built.

| Option | Assessment |
|---|---|
| **Wall-clock deadlines, read at 3 institutions; no leases where the voters span fewer than 5** | A wall time means the same everywhere, so a reading needs no earlier sample, and an idle link costs nothing. |
| A third monotonic clock | Each pair of peers needs recent samples, and a correction for stops. That was the cost of 0.3.0, for one clock fewer. |
| Quorum reads for all | 6 times the median latency in four regions, below. |

## Cost

CPU, from `benchmarks/read_modes.py`: 20 real peers in groups of about 5, 20,000 uniform rows of 4 dimensions, 1.6 ranges a
query, one query at a time. Each figure is the median and range of 3 periods of one run. Both versions ran side by side,
on a machine that was busy with other work, so differences below about 20% are noise.

| Peers | Version | CPU per query, ms | Peers contacted | Idle CPU of a peer, ms/s |
|---|---|---|---|---|
| On one host | 0.3.0 | 1.43 (1.33 to 1.47) | 1.6 | 1.1 |
| | One-host mode | 1.39 (1.38 to 1.50) | 1.6 | 1.3 |
| Each with its own `--host` | 0.3.0, second clock | 1.52 (1.31 to 1.82) | 1.6 | 1.6 |
| | Three-clock mode | 2.04 (1.81 to 2.06) | 2.8 | 1.8 |
| | 0.3.0, `--quorum-reads` | 5.24 (5.23 to 5.63) | 1.6 | 1.8 |
| | Quorum mode | 3.05 (2.88 to 3.58) | 1.6, and the polled voters | 1.4 |

The new side also had the other changes of 0.4 up to that day, such as health checks. The expected fall in idle CPU, 0.4 ms/s,
does not show here; the simulator shows the frames that are gone.

Latency, in the simulator's virtual time: 4 groups of 10 peers in 4 regions, round trips of 20 ms inside a region and 80 to 160 ms
between them, 1,000 queries at stored vectors, no writes, one seed.

| Version | p50, ms | p99, ms | Peers contacted | Frames per query | Idle frames of a peer a second |
|---|---|---|---|---|---|
| 0.3.0, leases | 22 | 45 | 1.15 | 2.1 | 7.4 |
| Three-clock mode | 23 | 45 | 2.38 | 3.2 | 6.1 |
| 0.3.0, `--quorum-reads` | 320 | 597 | 3.23 | 30.9 | 7.5 |
| Quorum mode | 143 | 315 | 1.18 | 7.3 | 6.2 |

Witnesses are asked in the first round, so they add CPU and no round trip. These queries are their worst case: most
touch one range, often on the coordinator itself, which then needs two. A first round to two other institutions needs none.
Waiting for the second round's readings would save some witnesses, at the price of a round for each query of one range;
that was not built.

A poll goes to the fastest majority only: 2 calls from a voter instead of 4. Its gain was not measured by itself.

## What went wrong on the way

- **The first deadline was `lower` + 3.5 s.** A leader must see it 0.5 s in the past, so a crashed holder stalled writes for
  4.07 s, and a leader's crash for up to 4.2 s at a round trip of 165 ms. The deadline is now 0.5 s earlier, and passes together
  with the monotonic expiry. One case still took 4.02 s, because the leader asked for readings only then; it now asks 0.2 s
  before. The longest stall is 3.94 s, as in 0.3.0. The price: after a leader's crash, members use quorum reads for up to 0.5 s.
- **The first leader kept announcing an infinite deadline** for a heartbeat interval, inherited from voters that had just
  started. If it crashed meanwhile, its successor had to wait for timers. It now drops that value with the last member's report.

These were found by reasoning, before any test:

- A deadline that is fixed when a request arrives uses readings up to 0.85 s old. It is fixed when the confirming round
  begins, by which time the same heartbeat's replies are in.
- A restarted voter cannot trust the first append that answers it: it may have confirmed a later term without syncing it.
  It reports infinity until it has a grant.
- A new leader's own old lease must be in its appends, because voters replace their value with the newest one.
- A copy on another host can win the recovery election of a one-host group, and its clock does not time that host's leases.
  The electors on that host time them (`WITHOUT_ELECTOR_TIMERS` in `formal/modes.pml`).

## Request ids

The leader checks them against the median of the voters' clocks. A recovery sets a floor below which ids are expired, and a fast
clock put it a day ahead. The first write that meets a floor in the future now lowers it. That cannot be told from a majority of
clocks that jump back after a correct recovery; a retry of a write that the recovery lost could then be applied. Keeping the span
below the old floor expired would prevent that, but would refuse writes a day later.
