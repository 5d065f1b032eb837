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
| Instead: target 11 ms, samples capped at 88 ms | 759, 481 | As 12 ms and 72 ms. Three late samples now start shedding, not six. |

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

## Known limits

The roofline is the sustainable rate less the cost of the refusals, each a whole HTTP exchange. When 2,048
clients ignored `Retry-After`, one peer sent 4,835 refusals and 411 answers a second, against 1,292
answers to 64 clients. Limiting each client is left to a proxy.

When the hot range's members each had a fifteenth of a core, a step to 3 times the capacity still cost
them their leases for about 2 s: even refusing the backlog took that long. They began to shed only after
1.2 s. The weights and the target above shorten that time, but this case was not measured again.
