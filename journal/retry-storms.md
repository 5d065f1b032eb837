# Overload that sustains itself

The mechanisms below were replaced by [one routing model](routing-model.md).

## Problem

Near saturation, 1,000 peers on one machine opened up to 3,000 TLS connections a second. Partitions
overloaded the side that still worked, and a region that was cut off answered `overloaded`.

We blamed the failovers of late reads. That was mostly wrong. A build that logged the cause of each dial
ran 400 peers and 600,000 `topics` descriptors on each of three 8-core machines, with 125 writes a second.
They sustain about 600 to 1,400 queries a second. Just above that rate, all causes together opened up to 81
links a second. A sudden step to 3,000 collapsed all three, to 5, 12 and 17 timely answers a second:

| Cause | Dials during and after 20 s, on the median machine |
|---|---|
| Writes that looked for a leader | 14,639 |
| Warm links that followed the changing preferences | 7,259 |
| Liveness probes: each member without a lease probed the voters of 32 groups | 4,817 |
| Reads after an error, a shed level, a timeout or a lagging member | 5,478 |
| Late reads | 493 |

The likely start is the backlog. Shedding needs six late lag samples, and a process that waits for a core
takes one sample each time it runs. By then the queued work outlasts the leases, and every reaction to a
missing leader adds handshakes. We inferred this from the causes above, and did not trace it.

## Changes

Answers within 300 ms, per second, on the three machines: one run each, directly before or after its
baseline. The machines' speeds differ and drift, so only large differences count. Unrelated CPU work
landed between the rows.

| Change | Offered | Before | After |
|---|---|---|---|
| A budget for the dials of reads | 1,400/s | 1,307; not run; 1,185 | 1,362; 885; 1,208 |
| The same budget for writes; a limit on route refreshes; no wider search while the entry lags; probes over open links. Measured only together, and with the first row. | 3,000/s | 27; 3; 1,364 | 1,111; 7; 1,569 |
| Refuse reads behind one that is 400 ms old, while the lag is severe | 4,500/s | 9; 3; 31 | 39; 6; 1,165 |
| While the lag is severe, use only open links, and relay retried writes | 4,500/s | 44; 11; 1,775 | 359; 144; 1,253 |

The first change gains nothing measurable alone. The last cut the dials from 3,700, 18,900 and 1,200 to
1,200, 1,200 and 1,100. Its loss on the third machine may be drift. At 4,500/s, 4 to 5 times the rate of
the two slower machines, they still lose most of their goodput for the 15 s of the run, and writes stall
for 11 s instead of 14 to 30 s. Over 96 s at 3,500/s, two machines kept 1,425 and 1,389/s.

These runs allowed a burst of 4 dials. 1,000 peers then still opened 3,000 links in the first 4 s of a
step to peak load, so we lowered it to 2. That change was not measured by itself.

## Steeper shedding, not kept

All peers switched variants every 6 s of one overload of about 3 times the sustainable rate.

| Admitted share | 320 peers in four regions | One machine, twice |
|---|---|---|
| **(target / lag)²** | 2,486/s | 1,476 and 1,567/s |
| Cubed | 2,687/s | 1,453 and 1,252/s |
| To the fourth power | 2,641/s | 1,257 and 1,355/s |
| Squared, and 0 while a read is 150 ms old | 2,809/s | 1,502 and 1,449/s |

Distance leaves less time for queueing, so it favours a steeper curve; one machine loses as much. The last
variant would let one dead range stop all reads of a peer that sheds.

## Partitions

320 peers on sixteen 2-core machines in four regions, at 800 queries and 140 writes a second, with the
first two rows of changes. One trial each, and no baseline at this size.

- **Five hosts cut off for 25 s.** About 33% of all queries were complete, with 31% entering on the small
  side. Ranges that lose three voters make many partial answers unavoidable. The CPUs still saturated, and
  refusals lasted 15 to 25 s after the partition.
- **A region cut off for 40 s.** The other three missed 1 query during the cut. In the 15 s after it they
  refused about 8%, while the region caught up and its clients' waiting writes arrived.
- **Inside that region**, each query used to widen to every range, so `overloaded` was true. A peer whose
  search reached no range now asks two ranges until its map changes. Half of the failures were then
  `unavailable`. Such a peer now also retries less often; [wide-area.md](wide-area.md) has the result.

## Warm links

After a restart, links took 4 minutes to open across regions. The pause after a dial was four times its
duration, on the assumption that a slow dial means a busy host; across regions it means distance. The pause
now follows the event loop's lag. With 32 ranges, all links were open about 20 s after the peers were ready.
