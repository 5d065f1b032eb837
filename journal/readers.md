# Readers follow the load

## Problem

Each of a group's 20 members received, logged and applied every write, and served 35 searches a second. With 1,000 peers at harvest load, 0.6.0 saturated the machine, and 250 peers in groups of 5 did not.
[An earlier prototype](write-batching.md#standby-members-built-and-not-adopted) could idle only 8 of 20, because a coordinator has links only to two adjacent slots of each group, and its hedges woke those 8.

The floor is 5 members that follow every write: the voters. 700 searches a second take about a fifth of one core, so they need no further member.

## Which links exist

| Option | Outcome |
|---|---|
| Each coordinator picks two readers by rendezvous hashing, and the slots go | Reasoned only. Adding a sixth reader moves 330 links of each range. A rise of load that adds two readers everywhere opens about 30,000 links, or 240 CPU seconds, just as the load arrives. A hot topic over 10 ranges opens 15,000. Peers of 0.6.0 need the slots anyway. |
| The slots stay, and a standby partner is replaced by any reader | Reasoned only. The same storm, a quarter smaller. |
| **The slots stay, with all their links. Each peer also links to two stable readers, the substitutes.** | Chosen. A change of load opens no link: a further reader gets the calls of the tenth of the peers that are paired with it. A ring that still has 0.6.0 names no substitutes, and has the old topology. |

The price is idle links, at 39 KiB an end and about 8 ms a handshake. They are opened once, after the ring has stopped splitting, and again after a restart. These counts are computed; the pairing code gave 3.5 links for each peer and group.

| Groups of 20 | Substitutes in a region | Links: before; most members; a substitute | Mean memory of the added links | Readers of an idle group |
|---|--:|--:|--:|--:|
| 1,000 peers, one host | 5 | 120; 200; 600 | 7 MiB | 5 |
| 4,000 peers, four regions | 2 | 410; 650; 1,250 | 18 MiB | 8 |
| The same, as chosen | 3 | 410; 570; 840 | 12 MiB | 12 |

At 4,000 peers, handshakes limit a founding ([topology](topology.md)), and a group gets only a quarter of the writes. So a substitute accepts at most 400 further links, which gives that ring 3 substitutes a region.

A substitute cannot tell which callers need it without pairing all groups with its own. It keeps the links of everyone who ranks it first or second, and only the callers dial.

## How many readers

Our first rule was one reader for each 150 searches a second. But a further reader relieves the others by only about half a share. This is the busiest member's share of the first calls, from the pairing code on 50 groups, with 5 substitutes of which the leader gets none:

| Readers | 5 | 6 | 7 | 8 | 10 | 12 | 20 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Share | 0.27 | 0.24 | 0.21 | 0.19 | 0.12 | 0.11 | 0.07 |

So further readers count half. With 150 for each voter, 1,000 peers at 3,000 queries a second still had 90 further readers, which took 2.3 cores.
A range now gets a reader for each 90 searches a second beyond 900, and all 20 at about 2,200. [Both rates were later halved](bugs/bug-10.403-saturated-readers-refuse-queries.md). Further readers are chosen between standby slots, where they get the most callers.

A member's rate is smoothed over 10 s, and was reported every 4 s. It is now also reported after 128 searches, and the leader undoes the smoothing from the trend of 3 s. On real processes, a range whose rate rose from 250 to 900 had further readers within about 3 s.
A count alone would let 5 readers saturate on wide vectors, so members also report the time of wide scans and costly filters.

## Turns on duty: built, and removed

On a shared host, a process that sleeps for 7 ms has lost its caches. Sending all calls of a range to one member had cut the replicas' CPU to 0.69 and a whole query's to 0.83, in an experiment with 60 peers and 7 calls a query.
But a coordinator has links to only 2 of the 5 substitutes, so coordinators cannot agree on one.

We first built two substitutes that every peer links to, and that alternate every 0.25 s (`patches/two-substitutes.patch`). The other voters keep their paired callers.

60 peers in 3 groups on 4 cores of a shared machine, 790 searches a second for each range, in alternating seconds against an even spread over 4 voters. Medians of 23 pairs, with the quartiles:

| Run | The voters' CPU | All peers' CPU |
|---|--:|--:|
| 1 | 0.98 (0.94 to 1.02) | 0.98 (0.96 to 1.07) |
| 2 | 0.92 (0.87 to 0.99) | 0.93 (0.89 to 1.03) |

That is far less than we expected. These cores had 15 processes each and were 40% busy, so caches last longer than with 1,000 peers. Each of the two also has 1,100 links, and its failure moves 900.

The second design (`patches/turns-on-duty.patch`) lets the 4 voters other than the leader take turns, and links the substitutes of one host to each other. An entry peer can then pass a query to its own group's member on duty, which calls only
members on duty. That concentrates the coordination too, and each voter's mean load is half that of the two substitutes. Substitutes mostly have low slots, and so are seldom paired with a further reader.
A hash therefore gives those readers the same share of the substitutes' calls that they have of the others'.

Neither gained anything [on 1,000 peers](harvest-load.md#variants-on-one-ring), so both were removed.

## Results

60 peers in 3 groups of 20, on 4 cores of a shared machine, with 800 `embedding` queries and 30 single writes a second. Then a leader and two other voters were killed. Two runs each, alternately.
A peer here coordinates 4 times the queries that it does among 1,000, so the mean is higher and the saving smaller. The new build has other changes to writes too, and 150 and then 180 searches a second for each voter.

| | 0.6.0 | With standby members |
|---|--:|--:|
| Readers of a range | 20 | 6 to 7; 5 |
| Cores | 1.83; 1.84 | 1.76; 1.76 |
| CPU of a reader that does not lead, ms a second | 30; 30 | 60; 76 |
| CPU of a standby member, ms a second | | 15; 16 |
| Busiest peer's CPU over the mean | 1.6; 1.6 | 2.6; 3.0 |
| Query p99, ms | 22; 11 | 13; 9 |
| Query p99 with the kills, ms | 11; 13 | 84; 11 |
| Misses, also with the kills | None | None |

We did not isolate the 84 ms. In that stage, the standby members' CPU also doubled, as it does when the machine is busy.
Standby members alone, switched on and off in one build, with 650 `topics` queries and one run each: 1.14 cores against 1.44. With 1,300 queries, 60% of them on one topic, both took 2.06 to 2.07 cores, and the busiest peer had 3.2 times the mean against 1.8.

In the simulator's scale model (120 peers in 4 regions, 8 readers of 20, one seed), peak load took 25 to 26 cores against 30 to 32. A silent host caused no miss in either. During a region's cut, the other regions missed
nothing in either; in the 10 s after its return, the region itself missed 9.8% against 6.4%.

On 1,000 peers, before the turns on duty, the first run had 5 readers at rest and about 7 under load. Queries alone took 14.7 cores against 14.3, and single writes 4.6 against 6.1, with other changes.
At harvest load the machine still saturated, and missed 28% against 1 to 9%. That build had also stopped holding single writes on a busy host, and we did not separate the two.

## Wrong guesses

- **The trend was too sensitive.** Members report at different times, so the sum is noisy, and the correction triples the noise. Ranges at 740 searches a second kept 7 readers. A rise of under 4% is now ignored.
- **A member that is catching up looked like an ideal standby member.** Under an overload of writes, the leader slows down only for members that are not standby, and it took 45 s instead of 14 to be ready. It now gets every write until it has caught up, which took 18 s.
- **Misses after a leader's crash looked like a fault of the new routing.** They were queries that a pending write could change, and that waited for the election. With the kill just after an append, 5 seeds missed 23 queries with standby members and 24 without.
- **We expected to delete the balancer's moves for queries.** Groups of 5 to 7 have no standby members, and still need them. They now wait until a range's own members are in use.

## Not done

- The busiest peer's CPU over the mean rises, because the mean falls and the reads concentrate. `READER_SEARCH_RATE` trades that against the cost of writes.
- A leader assumes that peers have dialed new substitutes after 15 s plus 0.2 s per range. If an overload has delayed them, their calls take a relay.
