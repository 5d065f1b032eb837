# Group commit in place of estimated holds

## Problem

Release 0.6.0 held a single write for up to 1 s once its host was 50 to 80% busy, by about 20 constants that estimated the gaps between arrivals and the shortage of CPU.
On 1,000 peers, a single write's p99 was 86 ms at peak load and 1.4 s at harvest load. Near saturation, the ring took 33 to 60% of the harvest.

**Method.** Unless stated, figures are from 4 cores of a shared 32-core machine with a load average of 20 to 50. Alternating runs differed by up to 50%, so variants
ran at the same time on the same cores, and the figure is CPU time. A group's benchmark was given the period of a ring of 1,000 peers.

## Rules

| Rule | Reason |
|---|---|
| A write waits for the commit of the previous append | It needs no estimate: batches grow with the load. A lone writer never waits. |
| If that append was held too, the hold lasts twice its commit's time | Writers that wait for replies lose nothing: they otherwise form two groups that take turns. |
| A small write waits at most until that append is 25 ms old | Between regions, or while a failed member's lease runs out, appends must overlap. |
| From 70 to 85% host load, its hold grows to 150 ms, or until 4 writes wait | See below. The count spares writers that wait for replies, from 4 in a range. |
| A share of under 32 rows of a batch waits 1 ms for each peer, if 1 of the last 4 has overlapped another | A batch reaches every range, and no person waits for it. The hold still ends [with the heartbeat](heartbeat-holds.md), which gives each group its own phase. |
| A single write's append takes along such a hold once half of it has passed | The harvest then mostly wakes no member by itself. |

## Results

`benchmarks/group_writes.py`, ms of CPU a second in the whole group, and the single writes' latency. One run each.

| Load on 6 peers, with 30 queries a second | 0.6.0 | Before this change | The first and third rules |
|---|--:|--:|--:|
| 10 single writes | 118; p99 10 ms | 121; 10 ms | 120; 10 ms |
| 1/50 of the re-harvest | 106 | 109 | 109 |
| Both | 156; p99 67 ms | 153; 74 ms | 156; 16 ms |
| 200 single writes | 478; median 37 ms | 487; 36 ms | **1,011**; 13 ms |

So the fixes since 0.6.0 cost a re-harvest at most 3%. **The price is in the last row:** a group with hundreds of writes a second on a host with spare CPU appends
more often. The second rule is meant to halve that, and does so in `test_write_batcher.py`; on real peers it was measured only in the load below.

| Load on 12 peers, 7 of them on standby | Host taken as idle | As 85% busy |
|---|--:|--:|
| 10 single writes, two runs | 90, 123; p99 10, 52 ms | 65, 89; 160, 199 ms |
| With the re-harvest | 137; 19 ms | 108; 168 ms |
| 100 single writes | 597; 18 ms | 313; 73 ms |

| Ceilings; 3 alternating runs unless stated | Before | The first and third rules |
|---|--:|--:|
| `range_ceiling.py 1`, writes a second, one run; 0.6.0 had 3,749 | 3,942 | 4,092 |
| `range_ceiling.py 5000`, thousand rows a second | 62, 72, 64 | 69, 65, 73 |
| `bulk_load.py`, µs a realistic row | 125, 125, 110 | 101, 116, 127 |
| A load of 3 ranges in shares of 200 tiny rows, on saturated cores; µs a row | 69, 71, 67 | **83, 80, 76** |

The second rule took that load from 75 to 70 µs in one pair. Against the old rules it then had 75 and 79 for 73 and 65, and with the period of 1,000 peers 66 for 62.
The old rules held such shares for up to 0.25 s on a busy host. A longer bound for small rings would halve a loader's rate between regions (reasoned).

## What limited the harvest

In the slow-request logs of 1,000 peers, batches took 5 to 12 s while the host was saturated. Up to 36 ranges in 10 s had calls of over 2.5 s, and up to three quarters of the batches had refused rows.
That fits the [pacing](write-congestion.md#queries-before-bulk-writes): a leader halved its bulk rate every 1.5 s down to a sixth of its share of the harvest, and then needed 13 s without lag to regain that share.
A batch waits for its slowest range. The rate is now a function of the current lag: 6 MiB/s up to 4 ms, a range's share at 8 ms, and 16 KiB/s from 10 ms. Its gain was not isolated.

Rows were not sent again needlessly: the publishers resend only refused rows, and no attempt of a bulk write is repeated.

## Where a write's CPU goes

Wrappers read the thread's CPU clock around 50 functions, at 10 writes a second. They add about half to the total, so only the proportions count.

| µs for a single write | Entry peer | Leader |
|---|--:|--:|
| HTTP: parsing, the token, admission and the response | 590 | |
| Decoding, the vector and the key | 200 | 50 |
| Routing, and the call with its reply | 740 | 300 |
| The token and the row's id | | 110 |
| The hold, the queue and the other checks | | 90 |
| Appending, sending, acknowledgements and applying | | 1,600 |

No function outside the transport has over 3% of a write, so none was rewritten. A share of 15 rows costs its leader 0.6 ms before the append, of which the ids take 75 µs.

`client_paths.py` on 5 peers, one run beside 0.6.0, showed no difference beyond its noise for HTTP, either client or the command: a single registration took 5 to 6 ms, and 10,000 rows 380 to 470 ms.
In both, deleting 10,000 ids through a client took 2 to 3 times as long as through HTTP. That was not diagnosed.

## After a kill

With a voter or the leader of 8 peers killed, every waiting write and batch returned 3.4 to 3.6 s later, and the next ones took 10 ms. So the lease is the whole wait.

One wait elsewhere was needless. A bulk write's link was not probed for 1 s, the longest hold of any ring. The request now states its ring's period. A batch
then leaves a relay in an MTU black hole after 2 s instead of 3, and meets a deadline of 6 s in 20 of 20 seeds instead of 3.

## Wrong guesses

- **That standby members would pay for having no hold at all.** On 1,000 peers, single writes fell from 6.1 to 4.6 cores, and their p99 alone was 11 ms. But the parts of harvest load then added up to the
  machine's 25 cores, and 28% of the queries were refused. The old holds had shrunk the writes just there. Hence the rule for a busy host.
- **That one shared append shows competitors.** A hold that the heartbeat cuts short often has one write, and at 7 batches a second the next overlap takes 50 appends. So it takes 4 lone writes to end the holds.
- **That a sealed command needs no compression.** Once sealing began at 2 MiB, a full link carried 77% of its capacity. Compressing the keys, vectors and stubs saves 8% of realistic rows, for 1.3 µs each.

Only reasoned about: ending a hold once as many writes wait as did before. Writers that spread over several ranges would then all wait for the timer.
