# Admission control and load shedding

Goodput is the rate of complete answers within 300 ms. Unless stated, a figure is one 8 s run of
`topicring bench` with 50 writes/s, against 200 peers in 20 groups on 7 cores of an 8-core VM. That is
the density of 1,000 peers on 32 cores. Two VMs were used, and their speed drifted by tens of percent,
so only large differences mean anything.

## Problem

The first design limited each peer's requests in flight, and lowered that limit, to no less than 8, while
the event loop lagged by over 50 ms. It collapsed.

| Workload | Goodput near saturation | At 3 times that rate | Write p99 then |
|---|---|---|---|
| `uniform` | 590/s | 0/s | 18 s |
| `topics` | 1,937/s | 2/s | 17 s |
| One hot range, whose 5 members share a third of a core (40 peers) | 493/s | 2/s already at 2 times | 13 s |

- 200 peers with 8 requests each are 2.7 s of `uniform` work. Even a limit of 1 would exceed 300 ms, so
  the controlled quantity must be a rate or a probability.
- The callers of a hot range do not lag, so they refused nothing.
- Late calls were repeated and searches widened: 13.1 peers contacted for `topics` instead of 3.9.
- A saturated replica reads its whole backlog in each loop iteration, so each is longer than the last.
  Traces showed 3 to 8 s. Leases then expire, and every read takes the expensive confirmation path.

## The signal

Call latency, and one-way delay from the timestamps in frames, were only reasoned about: the first also
rises with elections and distance, and the second needs a baseline for each remote clock. Loop lag needs
neither. A permanent 25 ms timer would be 40,000 wake-ups a second in 1,000 idle peers, so requests
trigger the samples.

## Controllers

`uniform` at 2,400/s, 4 times the sustainable rate:

| Controller of the admitted share | Goodput |
|---|---|
| AIMD: times 0.9 for each late sample, plus 0.02 otherwise | 0/s. Samples become rarer as lag grows, which is the likely reason that it never caught up. |
| Proportional to lag, at the entry only | 346/s |
| **Proportional, and replicas report their levels** | 434/s |

Each further step, at 1,900/s, on both VMs. The runs were consecutive, so later ones had more links open.

| Step | Goodput | Kept |
|---|---|---|
| Target lag 15 ms | 424, 343 | |
| A shedding entry opens no link to avoid a shedding replica | 437, 322 | No |
| A shedding entry sends no hedges | 500, 396 | Yes |
| Samples weighted by their duration | 673, 484 | Only for consecutive late samples; isolated 100 ms stalls started shedding |
| Instead: target 11 ms, samples capped at 88 ms | 759, 481 | As 12 ms and 72 ms. Three late samples then started shedding, not six. |

A target of 22 ms more than doubled the late answers. In a later pair of runs, postponing failovers while
the entry lags cut the links opened from 2,907 to 1,726, and raised the goodput of the first seconds from
200/s to 315/s; a repeat gave 2,051 links and 241/s.

Finally, the versions before and after ran alternately at 3 times the sustainable rate, each just after a
restart. The later version also has unrelated changes. `topics` went from 0.4, 0.6 and 3.2/s to 1,677,
1,339 and 1,447/s, and `uniform` from 0 in all runs to 377, 285 and 276/s. That is short of 90% of the
sustainable rate, and for `uniform` of 70%. Links opened during the overload are the main suspect.

## One hot range

The wrong guess was that reports alone would protect it. Goodput stayed near 0 with reports that expired
after 1 s, and with reports that decay: a replica that visits each connection once in 5 s cannot renew
them. With 3 ms added to each search of the hot range, at 1,500/s against a capacity of about 570/s:

| Design | Goodput | Write p99 | Elections |
|---|---|---|---|
| Decaying reports, no retries, samples within a long iteration | 12/s | 15 s | 1 |
| Also: the replica refuses reads at 250 ms of lag, and a late call renews the report | 513/s | 0.8 s | 0 |

Those two changes were measured only together.

## Avoiding false refusals

64 closed-loop clients can keep one peer's lag above the target while their latency is only 50 ms. Refusals
therefore also need a slow read at the entry. With that rule 64 such clients got no 429, nor did 8 with
`k` = 1,000; 200 clients, at a median of 172 ms, got 5%. Pausing 20 of 200 peers at 600 queries/s caused
no miss.

Beside a bulk load that saturated all cores (50 peers, 300 queries/s), 98% of the queries were answered in
time with 8 concurrent batches, and 92% with 32. Pacing the batches by loop lag gave 100% and 93% and cost
6 to 11% of the load rate, so it was dropped. Small bodies are exempt from the byte limit, or two large
batches would lock out every query.

## A burst of expensive queries

The fault suite opened 2,048 connections to a leader and sent queries without pause. With `k` = 20
the peer refused the excess and kept leading. With `k` = 1,000 its group held an election: the first
1,024 queries were admitted before the first lag sample. A limit on the result rows in flight now
bounds the work of one burst, and also the number of listing pages being read. During five
bursts of 2,048 such queries on a busy machine, the slowest `/livez` took 0.65, 0.84 and 1.22 s in
three runs without the limit, and 0.24, 0.25 and 0.36 s with it. The cost is that a burst gets about
50 answers instead of up to 1,024.

## Where the CPU goes

Counters in every peer, read four times a second, split an overload into its onset and its steady state.
The sustainable rates were 700 to 800/s for `uniform` and about 2,600/s for `topics`, with the default
bounds. "Before" is the controller described so far.

| Suspect | Finding before the changes below |
|---|---|
| Idle cores from oscillation | Wrong: 0 to 1% idle |
| Handshakes at the onset | With warm links only 300 to 1,100, in the first 5 s |
| Late answers | 2 to 16% of the answers in the steady state; up to half in the first 5 s |
| Refusals after the first round | `uniform`: 330 to 500/s, beside 400 to 830 answers. A query had to pass the highest of 18 noisy levels. |
| Refusals at the entry | The largest cost for `topics`. Refusing all of 6,300/s kept 4.9 cores busy, writes and link warming included; a handler that returned a constant 429, 4.6 cores. So the cost is the wake-up and the HTTP exchange, and the refusal path was left alone. |

To cancel the drift of the VMs, all peers switched between variants every 3 s of one overload at 3 times
the sustainable rate. Each figure compares 3 to 5 such phases; differences under 15% are within the noise.

| Single change | `uniform` | `topics` | Kept |
|---|---|---|---|
| Replicas report 4 times their admitted share | 366 to 506/s | | See below |
| 16 times instead of 4 | 546 to 647/s | | As 8 |
| Samples every 50 ms instead of 25 | 702 to 797/s | 1,707 to 1,868/s | For shedding peers with few requests. In the queue model, one saturated process fell from 90% to 56%. |
| Every 100 ms instead of 50 | 797 to 702/s | 1,868 to 1,962/s | No |
| Refuse a query that is 90 ms old before its fan-out | 518 to 631/s; with the changes above, 797 to 764/s | 1,868 to 1,695/s | No |
| Target lag 7 ms instead of 10 | 797 to 690/s | 1,868 to 1,460/s | No |
| Target lag 18 ms instead of 12 | | 2,633 to 2,156/s | No |
| No term for the recent lag | 797 to 702/s | 1,868 to 1,874/s | No: up to 3 times the late answers |
| Parse HTTP requests in batches, every 40 to 80 ms | 546 to 664/s | 2,633 to 2,455 and 2,754/s | No |
| `SCHED_BATCH` | 506 to 532/s | 2,633 to 2,547/s | No |

Alternating runs of 30 s, with a factor of 16: `uniform` at 2,250/s went from 708, 608 and 495/s to 820,
821 and 797/s; `topics` at 7,800/s from 2,095, 1,745 and 1,638/s to 2,418, 2,057 and 1,928/s.
Later runs with a factor of 8, not alternated, gave 591, 649 and 558/s, and 2,072, 2,156 and 2,226/s. The
lower `uniform` figures are probably drift: reports refused only 5 to 7 queries a second. At about 4 times
the sustainable rate (factor 16), `uniform` kept 523 to 643/s and `topics` 1,354 to 2,119/s.

The factor is a trade-off against a hot range. With a fifteenth of a core for each of its 5 members, and
a step to 4,500/s (2 to 3 times its capacity), no run had an election or a read without a lease:

| Controller | Goodput in the first 8 s | Partial answers | Write p99 |
|---|---|---|---|
| Before | 1,364, 1,782, 1,296/s | 0 | 0.7 to 0.8 s |
| **Factor 8** | 1,925, 2,162, 1,333/s | 0, 0, 158 | 1.2 to 1.7 s |
| Factor 16 | 1,649, 2,091, 1,283/s | 114 to 129 | 2.0 to 2.8 s |

At 1,500/s, which that range can sustain, the earlier controller refused 28%, a factor of 8 refused 2%,
and one of 16 refused 0.4%.

## The start of shedding

When three late samples started shedding, the burst test was shortened from three samples to two. That
was wrong: the test stated a requirement, and one average was serving both as the trigger and as the
controller's input. The trigger is now a separate duration, and the test covers three and five stalls.
The cost is that shedding starts about 0.3 s later, and answers are late for the first 2 to 3 s of a step.

Five peers shared 2 cores with 4 busy loops and the client. Bursts of 200 and of 500 simultaneous queries,
three pauses of 0.3 s in a row at 200 queries/s, and a sequential client got no 429. Bursts of 1,000 took up
to 3.4 s, and 16% were refused.

## Refusals after a restart

`uniform` at 300 to 350/s, less than half the sustainable rate, sent as soon as 200 peers were ready, got 8
to 61 answers a second in time. The controller was not the cause: without it, the figure was 0. The peers
dialed 8,300 to 10,500 links in 5 s, and need about 3,000. Calls queued for a handshake counted as load, so
the next query dialed another member. Also, a peer with fewer than 16 requests had no lag sample, so it
postponed no failover. With both fixed, they dialed 3,900, and goodput was 164/s. Postponing failovers for
0.5 s longer gave 2,600 to 3,000 links and 128 to 226/s; postponing them without limit gained nothing.

The necessary handshakes still saturate 7 cores for 3 to 5 s, in which queries are refused. Started 12 s
after the restart, the same load had no miss.

## Timeouts instead of refusals

Ten saturated peers let many requests time out, and answered others long after `timeout_ms`. The
controller was not the cause. uvloop accepts one connection per loop iteration, and an open-loop client
opens a connection whenever its others are busy. So the requests waited in the listen backlog, where
the peer neither counts nor times them. The listener now accepts up to 64 connections per iteration.

10 peers with 125,000 `topics` descriptors on an 8-core VM were offered 14,000 queries and 50 writes a
second for 12 s. A second client timed 400 queries, each on a new connection. Three alternating runs:

| Accepts per iteration | Timeouts | Answers within 300 ms | Slowest response to the second client |
|---|---|---|---|
| 1 | 36,151, 34,838, 44,541 | 54,964, 48,035, 55,748 | 13.0, 11.4, 11.4 s |
| **64** | 0, 0, 0 | 82,502, 96,671, 94,332 | 0.95, 0.98, 0.84 s |

`timeout_ms` still starts when the peer has read the request, so a paused process can exceed it.

## Known limits

The roofline is the sustainable rate less the cost of the refusals, each a whole HTTP exchange. When 2,048
clients ignored `Retry-After`, one peer sent 4,835 refusals and 411 answers a second, against 1,292
answers to 64 clients. Limiting each client is left to a proxy.

A hot group whose members had about 1% of a core each, at an estimated 15 or more times its capacity,
lost its leases with every controller tried, and once its leader: even refusing the backlog took too long.

## Admission by cost

The controller above protects a saturated host, but not a peer that its own clients saturate: refusals kept its lag
high, and shedding ignored cost and writes. Now each class runs a window of 8 ms of estimated cost, its clients take turns,
and the shed level is divided by max-min fairness. A window needs no estimate of the machine's speed. A rate for each class
would, and was only reasoned about.

`benchmarks/overload.py` on a quiet 32-core machine, alternating with 0.3.0; ranges of 3 runs (2 for the first version). Each
version is offered multiples of the rate that it sustained in that run.

| | 0.3.0 | First version | Final |
|---|---|---|---|
| One entry peer: sustained | 2,012 to 3,061/s | Under 2,000 to 2,645/s | 1,750 to 2,314/s |
| Timely answers at 2 times | 163 to 1,042/s | 1,466 to 1,943/s | 1,932 to 2,748/s |
| At 5 times | 266 to 328/s | 43 to 70/s | 1,386 to 1,626/s |
| Ten entry peers: sustained | 14,603 to 19,312/s | | 14,603/s |
| At 2 times | 5,902 to 11,046/s | | 14,817 to 17,876/s |
| At 5 times | 762 to 1,371/s | | 8,049 to 11,004/s |
| Top-20 p99 beside top-1,000 queries | 103 to 140 ms | 11 to 33 ms | 11 to 12 ms |
| Beside 256 single writes | 72 to 96 ms | | 24 to 28 ms |
| Beside 2,000 single writes; missed | 433 to 1,055 ms; 93 to 99% | 244 to 283 ms; 5 to 21% | 39 to 48 ms; 0 |
| Beside batches | 20 to 25 ms | 18 to 29 ms | 12 to 16 ms |
| The rate of those 256 writers | 2,799 to 3,370/s | | 1,774 to 1,881/s |
| Of those batches | 62 to 74/s | 66 to 67/s | 46 to 53/s |

- **The first version's short path for refusals almost never ran.** It required aiohttp's task to be waiting for the next
  request. Under overload the client's next request arrives before that task has resumed, so every refusal took the long
  path, which kept the iterations long. Counting parsed against started requests has no such race.
- **Cheap refusals are not enough against a closed loop.** 2,000 connections that resend at once make one iteration out of
  2,000 refusals, and a query needs about 8 iterations. Hence the 64 for each iteration. These two changes were measured only together.
- A hold of 1.25 times the window let a full window of batches expire before it had run, in the unit test. It is 1.5.

The costs: one client's single writes through one peer are 40% slower, probably because a window of 26 leaves less to commit
together. Batches are 30% slower here, in part from the leader's pacing of bulk entries, which came at the same time. And the sustained rate is
lower although the capacity is not, probably because a queue of 56 ms now refuses where one of 300 ms did not. Neither cause was isolated.

## After the HTTP server became cheaper

One peer now sustains about twice the rate, so 5 times that rate is twice as many refusals. A profile put a quarter of its time in their
`write` calls alone. One run each, on an 8-core VM whose speed drifted:

| Refusals for each iteration | Sustained | Timely answers at 5 times | Later than 1.5 timeouts |
|---|--:|--:|--:|
| 64 | 5,783/s | 2,099/s | 0 |
| **32**, later with any that has waited for 0.25 s | 4,373/s | 2,309/s | 0 |
| 16 | 3,802/s | 2,346/s | 1.9% |

The gain of 32 is within the drift. The ramp used to end at its first failed step, once at under a third of the capacity; it now repeats that step.

**Late responses with ten entry peers.** The guess was that the clients fell behind their schedule. With cores of their own they were at most
9 ms behind, and 2 to 7% of the responses were still late. With the peers on 2 cores, 69 to 95% of the late ones were requests whose timeout had passed in the
socket, before the peer read them. Most were sent in the first second, when the clients open thousands of connections.

At twice the sustainable rate, a second fault shows. The queue is bounded by estimated cost, and a peer with a fifth of a core drains it five times
more slowly. So requests wait for half of their timeout, and the median answer took 350 ms.

Two changes were tried together, with the peers on 3 cores of a busy machine, in two alternating pairs: accept every waiting plain connection
at once, and scale the queue's limit by the admitted share. Neither was kept.

| Offered | Late, before | After | Timely answers, before | After |
|---|---|---|---|---|
| 12,000/s | 1.7, 1.1% | 0.2, 0% | 544, 1,694/s | 1,166, 2,182/s |
| 26,000/s | 15, 11% | 30, 27% | 753, 511/s | 1,894, 362/s |

Untried: the scaled limit alone, or a limit from the measured drain rate.

## A shed listing that looked like lost data

`test_delayed_duplicates_undo_nothing` failed once on 2 cores: after a restart of all peers, its listing lacked acknowledged rows.
The test did not check the listing's status, and a failed listing has no rows. That run's history was not kept, so the cause
comes from a copy of the test that checks the status, and restarts its 10 peers 6 times.

| Copies on 2 cores | Restarts | Listings after a restart | With 429 | With another error | With wrong rows |
|---|---|---|---|---|---|
| 1 | 66 | 132 | 0 | 0 | 0 |
| 3 | 162 | 324 | 18 | 0 | 0 |

Eight duplicates got 429 too, all with "this peer sheds load". None of the 26 followed a run's first restart, as the original
failure did. The wrong guesses were a deletion that was applied again, and the `unavailable` of an isolated peer, which needs
8 unanswered ranges. Shedding is unchanged, because it occurred only with 30 peers on 2 cores. The test now repeats a request
after 429, and fails on any other error. A [later run](bugs/bug-7.4-listing-after-restart.md) reproduced the 429 after a first restart.
