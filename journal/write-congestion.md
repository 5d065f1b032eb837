# Admitting writes by time

## Problem

In simulator seed 714928 of 0.5.0, 11 members on 10 Mbit/s links committed nothing for 560 s, and a peer could not rejoin. The seed
draws other faults since, so `tests/simulation/test_congestion.py` reproduces it directly: open-loop writes at 3 times the capacity of the
leader's link, with the default timeout of 15 s.

A leader admitted 16 MiB, which such a link sends to 10 members in 134 s. Every entry then committed after its deadline, and its retry
was appended again. Five throttles stood in front of that limit, and none measured anything.

## Results

Share of the link's capacity that is acknowledged; rows of unknown outcome. One simulated run each, with rows of 1 KB, before commands were compressed.

| Rows a request, members | Before | One queue with a window in time | And a full uplink is not "slow" |
|---|---|---|---|
| 1, 11 | 0%; 7,187 | 81%; 0 | |
| 20, 11 | 0%; 14,760 | 95%; 0 | |
| 250, 5 | 27%; 10,910 | 91%; 0 | |
| 250, 11 | | 92%; 249 | 96%; 0 |
| 250, 20 | | 98%; 498 | 91%; 0 |
| 1,000, 11 | 14%; 5,162 | 65%; 248 | 66%; 0, and 83% over 240 s with a longer queue |

A request of 1,000 rows takes 8 s of such a link, so the queue holds about one, and the link idles whenever none arrives in time.

| A member returns during the overload | Ready after |
|---|---|
| Before, with an empty disk | 241 s, long after the load had ended at 80 s |
| The queue; with an empty disk; with its old one | 6 s; 68 s, after the load |
| And a pause of the congested lane | 9 s; 16 s |

A member that is behind gets the same share of the link as one that is not, so it stays behind by a constant.

## What else made load look like failure

- **The leader handed over for `slow_uplink`.** Its rule compared the rate to *one* member with 1 MiB/s, and its heartbeats queued behind its appends.
  Each handover made the entries in flight unknown. Both symptoms now count only while the kernel has delivered under 0.7 MiB/s over all links. That also replaced the exception for handoffs.
- **A member ignores an append that is 15 s old,** which is the rule against memory snapshots. With 8 MiB in flight at 125 KB/s, it
  dropped most of what it was sent, and asked for it again. We found that only because a relay test failed. A member's window is now 2 s of its own rate.
- **A small write was repeated after 2.5 s.** On saturated cores, a profile showed 270 attempts a second for about 110 appended writes. The first timeout is now 6 s, and a retry shares its original's entry.

## Wrong guesses

- **"Send to voters first."** It was not built. A commit waits for every lease holder, so the order changes no commit time, and it would make the learners seem late.
- **The window as the rate estimate.** A window that only small writes have used says nothing, and would have refused the first burst of a load. Only a backlog is measured.
- **Samples of 0.5 s, and the higher of the last two.** Commits come in bursts, and a sample that cut one gave 11 KB/s and then 684 KB/s for a link of 245. Writes were released with no time left:
  250 to 400 unknown rows a run. The mean of 5 s, from one burst to another, has none.
- **Releasing while the window is not yet full.** With entries of 256 KiB, that doubled the latency. The entry itself must fit.
- **A window of 0.5 s.** On 4 saturated cores with slow fsyncs, latency exceeded that whatever was in flight, the window fell to its minimum, and 500 writes a second got refusals. It is 1 s. A latency
  above that which is not the leader's own queue still shrinks the window to 64 KiB for each round.
- **Every `overloaded` refusal as final.** The limits on deduplication records are token buckets, and rely on the coordinator's retry. Only the queue's refusal is final.

## Queries before bulk writes

On 30 peers and one core, 200 queries a second had no miss. A re-harvest beside them kept its whole rate, and a quarter of the queries were refused: entry peers shed
by probability, and a publisher retries until it passes. So the leader of a range with queries now halves its bulk rate every 1.5 s while its loop lags by 7 ms, which is
below the 12 ms at which reads are shed. Paced writes leave in bursts of up to 1 s. One by one, half of the rows would take 7 times the appends.

On 1,000 peers that the whole load exceeded, the re-harvest then fell to 700 of 5,000 rows a second, and 2,144 queries a second were answered in time. Before, it was 111 rows and 44 queries. Those are
single runs, with many other changes between them. 17% of the queries were still refused. Each single write was refused once on average and then committed, so shedding them saved nothing.

## Open: a slow member still slows its range

By reading, after a load of 4,032 peers in which 7 of 224 hosts were 3 to 4 times slower, and 2.5% of the rows were refused:

- An append is late only after 1 s for each MiB. A member that takes 1 MiB/s therefore keeps its lease, every commit waits for it, and the window shrinks to its rate.
- A slower one regains its lease about 10 s after its last late append, and delays commits again.
- A backlogged lane pauses for 1.5 s in every 6.5 while any reachable impaired member is behind.

A probation without a lease, while bulk writes flow, would end the first two. It was not built.

## Handovers under load

A re-harvest that overloaded 1,000 peers on one machine caused 67 handovers, each of which made writes unknown and reads slower.

| Cause | Count | Change |
|---|--:|---|
| `cpu_starved` | 34 | One timer that has waited 0.4 s for a core ends a leadership, unless the voters are known to be starved too. That comparison began only after 3 s of steady lag. A leader with writes and a full host now asks its voters every 10 s. |
| `slow_disk` | 33 | On such a host, a late sync counts as load, like a late append, until one write has taken 10 s. |

A simulator test of each fails without its change.

## Known issues

| | Change |
|---|---|
| 5.19 | A message of 128 KiB or more dials the leader. Unlike the [second copy](bugs/bug-5.19-relay-hides-range.md) that was tried before, it sends nothing twice. |
| 6.20 | A mean below 40 searches a second per peer counts as 40, instead of 4. The tests that [contradicted](bugs/bug-6.20-balancer-stalls-and-moves.md) such a limit had rates of about 1% of a core, and now have 10 times those. The merge of a group that lacks members stays: it restores the fifth copy. |
| 6.21 | A late voter that reports a saturated host stays while the other 4 are healthy and staying. That condition removes both failures of the [earlier attempt](bugs/bug-6.21-hanging-majority-and-saturation.md). |
