# Saturation: shedding by the lag of the ranges

## Problem

1,000 peers on one host answered 5 to 30% of their sustainable rate in time at 3 times that rate, and nobody had diagnosed why.
The aim was 80%, and the old speed within 10 s. **The first is not reached on 1,000 peers** ([10.430](bugs/bug-10.430-entry-peers-admit-everything.md)).

**Method.** 240 peers in 12 groups on 6 cores of a shared machine, with counters in each peer and variants that switch at run time. The machine's speed drifted by 25%.
`DESCRIPTORS=5000000 PROFILE=embedding SAMPLE_SIZE=100000 benchmarks/one_machine.sh overload` ran on otherwise idle 32-core AMD EPYC virtual machines.

## Diagnosis

A peer shed by the lag of its own loop. On a full host, Linux wakes a mostly idle process on time, so most entry peers had little lag while the readers had 40 ms.
They refused a third of the load where two thirds was too much. The readers' reports refused the rest, but only from 34 ms of lag, and inside the search.
So the median answer took 220 to 300 ms. Those entry peers also hedged, because only their own lag stopped that. A profile of the overloaded ring was flat.

## Controllers

240 peers that sustain about 1,900 queries a second, at 5,000 or 5,500; phases of 3 s.

| An entry peer's admitted share | In time, a second | Mean latency, ms |
|---|--:|--:|
| Its own lag, as before | 460 to 1,080 | 213 to 301 |
| Also the median level that the ranges report, without the factor of 8 | 1,380 to 1,740 | 115 to 132 |
| Also (12 ms / the median wait of its calls)², if the members report lag | 1,480 to 1,800 | 118 to 128 |
| That, less each link's own round trip | 900 to 1,470 | 162 to 217 |

The last row fails because a link's round trip is that of its handshake, on a busy host. The third needs no change of the protocol, and was built first.

**It oscillated on large rings,** with a period of 4 to 5 s, on 1,000 and on 4,000 peers. Our copy had hidden that: each of its entry peers admitted 7 queries a second, and theirs 1 to 3.
The queue is an integrator, and an entry peer learns of it up to a second late. A queue model with those rates showed the same. Timely answers over the capacity, after the first 5 s:

| In the model | 1.05 times | 1.5 times | 3 times | 3 times, 1.2 queries for each peer |
|---|--:|--:|--:|--:|
| The square of the wait | 0.84 | 0.69 | 0.70 | 0.56 |
| The 22 best of 260 proportional-integral controllers | 0.88 to 0.94 | 0.85 to 0.93 | 0.75 to 0.82 | 0.49 to 0.74 |

The result hardly depended on the gains, and we took values from the middle. The model's refusals cost 7% of a query, so its limit at 3 times is about 0.8.
A lasting share without an expiry refused up to 40% after the overload. So the state ends 2.5 s after the last late call. The runs below had 4 s, which outlasted the recovery that a simulation test requires.

In the simulator's model of 4,000 peers, the new controller answers 108% of the sustainable rate in time at 2 times, and 70% at 5 times, over 20 s.
On 12 peers at 5 times, where each peer lags itself, it changes nothing: 20 and 36% against 22 and 32%.

## 1,000 peers

Three alternating runs of each build, in stages of 20 s without warm-up, from 30 s after the bulk load. The first 4 s of the first stage were slow in every run. Each cell has the timely answers a second.

| | 3,000 a second | 9,000 | 3,000 again | Peers' cores in that stage |
|---|--:|--:|--:|--:|
| 0.6.0, on a host that took up to 4 cores | 1,176 to 2,628 | 136 to 889 | 1,177 to 2,995 | 22.0 to 24.5 |
| The square of the wait, on that host | 1,444 to 2,657 | 198 to 846 | 1,463 to 2,655 | 22.8 to 24.5 |
| 0.6.0, on a quieter host | 2,579 to 2,611 | 569 to 775 | 2,983 to 3,008 | 21.5 to 22.6 |
| The new controller, readers from half the rate, longer holds under lag | 1,989 to 2,047 | 1,176 to 1,302 | 2,492 to 2,799 | 24.5 to 25.4 |

So the overload's goodput is 1.7 to 2.3 times that of 0.6.0, and about 40% of 3,000. The new build demoted nobody and changed no leader; 0.6.0 had 3 handovers in 2 of 6 runs.
No checked answer was wrong. But **peak load got worse** ([10.403](bugs/bug-10.403-saturated-readers-refuse-queries.md)).

## Not done

- At 9,000 a second, the ring answers 2,300, and nearly half of them late. The generator and the refusals take the same cores.
- A step from idle to 3 times the capacity still costs 2 to 3 s. An entry peer sheds only after a read has taken 300 ms.
- A leader adds readers by their rate, and not at once when one lags.
- Refused single writes come back. With half of its cores taken, our copy refused 3,300 attempts a second of 110 writes.
- Clients that resend after 250 ms still lower the goodput: at 1,500 a second, 517 to 783 were in time, against 554 to 1,361 with 0.6.0.
