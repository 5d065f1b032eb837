# Queries under overload and through failures

## Problem

With 12 peers, 0.5.0 answered 23 to 42% of its sustainable rate within 300 ms at twice that rate, and 7 to 8% at five times. When a
leader, a lease holder or a host failed at 70% load, the query p99 was up to 670 ms, and up to 24% of the queries were refused.

## Method

`benchmarks/peak_faults.py`: 12 peers in 2 ranges on 3 cores, and the generator on a fourth. The load is an open loop with one write for
6 queries, and the writes are multiplied too. A step lasts 10 s, onset included. The machine had a load average of 30 to 70 and up to
20% of steal time. Its ramp found 1,322 to 3,058 queries a second for similar builds, so the steps below use a fixed 2,600, which is
about what 0.5.0 sustains. Each figure is one run, and repeats differ by about 15 points.

## Overload

Each row adds to the one above.

| Timely answers over the sustainable rate | 2x | 5x |
|---|--:|--:|
| The [shorter query path](query-path.md) alone, at the 2,010/s of its own ramp | 91% | 11% |
| Queues hold what they drain in 60 ms, instead of 70 ms of estimated cost. Other classes keep their window longer while reads are queued. | 81% | 16%, 10% |
| Cheaper refusals: a cached response, no `TCP_INFO` before admission, and the head memo survives other requests | | 25% |
| A single write counts 6 times toward its flow's share of the shed level | | 33% |
| A queue that empties within 1 s of a refusal gets no new burst | 65% | 31% |
| Instead of 32 refusals an iteration, 256. Not kept: it would end the pacing of closed loops. | | 47% |
| Each new connection releases 16 held refusals, and small reads are not shed while they take under 120 ms | 106% | 48% |

- **Writes took the CPU.** At the entry, a write costs as much as a query, so max-min fairness admitted as many of each. In the ring it costs
  3 to 7 times more. The writes of the first second also kept their groups busy for the next seven.
- **Holding refusals caused a storm of connections.** A client that keeps its rate opens a new connection for each held one: 1,400 for
  each peer, against 700 without the hold. Accepting them took the CPU for 3 s, in which nothing was answered in time.
- **Lag alone sheds too much.** Refusals cause lag too. A trace showed a peer alternating between a full queue and 2 reads in flight.
  The window already bounds the latency of a peer with many reads, so the shed level now applies only while they are slow.

At 5x, the steady state is about 55%, and the first 2 s about 30%. Refusals then take about 0.9 of the 3 cores. Refusing before the body
is decoded, and counting them without prometheus-client, would save an estimated quarter of that.

## Failures

The cause was mostly CPU. While commits wait about 4 s for a lease to expire, hundreds of writes are pending, and each search checked them
one at a time. They are now [indexed](query-path.md#changes). Hedges made it worse: at 1.25 times the median, a third of the calls that wait
for a core are late. The delay is now the median plus 6 times its distance from the first quartile, up to 4 times the median. The
interquartile range was tried first, and made a slow third of the calls delay every hedge. These two changes were not measured separately.

| In the 10 s after the fault: query p99; missed | 0.5.0, at 1,860/s | 0.5.0, at 2,140/s | Now, at about 1,850/s | Now, at 1,220/s |
|---|---|---|---|---|
| Leader killed | 102 ms; 0 | 431 ms; 5.6% | 133 ms; 0 | 16 ms; 0.02% |
| Leader paused | 347 ms; 24% | | 188 ms; 0.01% | |
| Lease holder paused | 580 ms; 7.8% | 224 ms; 4.3% | 80 and 137 ms; 0 | 10 ms; 0 |
| A leader and the other range's lease holder paused | | 666 ms; 24% | 177 to 272 ms; 0.09 to 4.8%, in 3 runs | 19 ms; 0.01% |

The runs did not alternate, and single seconds before a fault had a p99 of up to 430 ms. What remains is a spike of CPU when the writes of
those 4 s commit at once.

A paused leader still makes about 1 query in 10,000 partial. It lies within the radius of a write that was in doubt when the leader
stopped, and the next leader cannot decide that write before the old leases expire, which is after the default timeout.

## The final code at its own sustainable rate

One run, on a quieter machine, where the ramp found 3,058 queries a second, as it once did for 0.5.0.

| | 0.5.0 | Now | Target |
|---|---|---|---|
| In time at 2x | 23% | 102% | 80% |
| In time at 5x | 7% | 26%; about 44% after the first 5 s | 50% |
| Leader killed: p99; missed | 431 ms; 5.6% | 254 ms; 0.66% | 150 ms; 0.1% |
| Two peers paused | 666 ms; 24% | 152 ms; 0.05% | 150 ms; 0.1% |

At 5x, almost nothing was in time from the second to the fourth second, and the generator fell 308 ms behind.

## Cheaper refusals, and the onset

The generator had been the limit: on one core it fell up to 594 ms behind at 5x. It now runs in several processes. These runs have
12 peers on 2 cores of a busy machine, one run each. Only the last row is beyond their noise.

| Timely answers over the sustainable rate | Rate | 2x | 5x |
|---|--:|--:|--:|
| Before | 2,600 | 55% | 21%, 25% |
| A refusal is repeated for 5 ms without decoding, and each evicts one request from the onset's burst | 2,600 | 76% | 22%, 20% |
| Also the cached partners while replicas report a shed level, and the sparser lag samples below | 2,300 | | 72%, 52% |
| That, with small reads exempt up to 200 ms instead of 120. Not kept. | 2,300 | | 52%, 69% |

A refusal had cost about 63 µs, nearly all in Python, and refusals took 45% of the CPU at 5x. We expected the second row to fix 5x, and it did not.
Under equal CPU shares a leader has the same refusals as every other peer, and its writes besides, so it lags most. Any report of a shed level had sent all
calls through the general choice of a member, which is slower and does not spare the leader. The last two rows also have a lower rate, so their gain is an upper bound.

A shed flow now earns credit instead of drawing a random number, so that the short path and the full one admit the same share.

**The lag timer fed the overload.** Once the lag passed 6 ms, each peer woke up to 40 times a second to measure it. With 1,000 peers on one machine,
each has only 38 requests a second. A sample now follows about 4 requests, and at most 100 ms. A lagging coordinator also ranks no members for a hedge that it
will not send, and moves a timer that is about to fire for an earlier round. Two rings of 15 peers saturated one core together, with k = 200: the three changes took 0.90 to 1.00 of the
CPU in five windows near saturation (median 0.96), and 1.01 to 1.02 in two below it. Busy loops on that core caused no lag, because the scheduler prefers processes that sleep.

**Bulk writes did not yield.** With 30 peers on one core, 200 queries a second had no miss. Beside a harvest of 1,000 rows a second, a quarter of them were refused, and
the harvest kept its full rate. A publisher retries until it passes any random refusal at the entry, so only the leader's pacing can limit it.

## Unequal hosts

On 100 two-core hosts, some with up to 49% of steal time, a query made 24 calls and so nearly always met a saturated host. A crowd of 2,500 queries a second got
200 timely answers, although the hosts ran enough searches for 1,800. Shed levels are remembered for about a second, and for one peer, which a coordinator calls every 3 to 10 s.

Now every reply reports its sender's lag on a scale of doublings, a coordinator remembers that for the whole host and for tens of seconds, and chooses
between its two partners by it. The long memory is also the damping: coordinators learn one at a time. Pushing the lag to all partners would have taken about as
many messages as the searches, and was only calculated.

In the simulator (one region, 80 peers on 16 hosts, seed 0), with the two 10 s windows of each load:

| Missed, %; p99, ms | Load | Without steering | With it |
|---|--:|---|---|
| A quarter of the hosts up to 2.5 times slower | 3 | 3.4, 3.5; 591, 424 | 0.6, 0; 350, 229 |
| | 5 | 12.5, 9.9; 558, 559 | 6.4, 3.9; 618, 435 |
| | 8 | 21, 20; 627, 546 | 18, 18; 615, 591 |
| Equal hosts | 5 | 0, 0; 182, 170 | 0, 0; 182, 179 |
| | 8 | 3.0, 3.3; 482, 452 | 3.4, 3.6; 497, 501 |

When all hosts are saturated it costs a little: 82% of the queries were in time instead of 88%. It was not run on real hosts.

## Against 0.5.0, at b1f5f381

12 peers on 4 cores and generators on 4 others, of a 32-core machine whose other cores ran other rings. 3 alternating runs each, at the rate of each run's own ramp; median (range).

| | 0.5.0 | Now | Target |
|---|---|---|---|
| Sustainable queries a second, in 6 ramps | 4,045 (3,517 to 4,652) | 4,652 (4,652 to 5,350) | |
| In time at 2x | 14% (13 to 27) | 99% (82 to 105) | 80% |
| In time at 5x | 5% (3 to 8) | 56% (41 to 74) | 50% |
| Leader killed: p99; missed | 333 ms (131 to 335); 3.4% (1.0 to 4.2) | 74 ms (50 to 98); at most 0.01% | 150 ms; 0.1% |
| Lease holder paused | 170 ms (154 to 219); 1.2% (1.0 to 1.5) | 21 ms (14 to 25); 0.00% | The same |
| A leader and a lease holder paused | 358 ms (344 to 551); 6.4% (5.0 to 8.3) | 74 ms (32 to 149); 0.07% (0.01 to 0.14) | The same |

Every median meets its target. One run of three missed it at 5x, and one with two peers paused.
