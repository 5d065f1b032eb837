# Admission control at the coordinator

## Problem

An overloaded peer must refuse requests before it spends work on them, but must accept a burst that
it can clear in a moment. An idle peer must not wake up to measure its load: a 50 ms timer in each of
1,000 processes is 20,000 wake-ups a second.

## Options

These were only reasoned about. The chosen one is tested for its behaviour in virtual time; its
constants have not been tuned under real overload.

| Option | Assessment |
|---|---|
| A fixed limit on requests in flight | Needed to bound memory. It must be high, because queries near a dead range each wait for their deadline, so it reacts late to a lack of CPU. |
| Refuse everything while the loop lag exceeds a threshold | One large batch or one pause would refuse the next requests, and the peer would alternate between all and nothing. |
| Limit by request latency | Latency also rises with a distant or dead range, where refusing other requests helps nobody. |
| Measure lag with `call_soon` | Needs no timer, but misses the time that the process waits for a core. |
| **Fixed limits, and a request limit that follows persistent lag** | Chosen. The timer runs only while requests are in flight, and a request that ends within 50 ms cancels it before it fires. |

Small bodies are exempt from the byte limit, or two large batches would lock out every query.

## A burst of expensive queries

The fault suite opened 2,048 connections to a leader and sent queries without pause. With `k` = 20
the peer refused the excess and kept leading. With `k` = 1,000 its group held an election: the first
1,024 queries were admitted before the first lag sample. A limit on the result rows in flight now
bounds the work of one burst, and also the number of listing pages being read. During five
bursts of 2,048 such queries on a busy machine, the slowest `/livez` took 0.65, 0.84 and 1.22 s in
three runs without the limit, and 0.24, 0.25 and 0.36 s with it. The cost is that a burst gets about
50 answers instead of up to 1,024.

## Known limits

A refusal costs CPU too. When those 2,048 clients ignored `Retry-After`, the peer sent 740,876
refusals and only 2,009 answers in about 110 s. Limiting each client is left to a proxy.

Lag shows only the coordinator's own lack of CPU. If a few replicas are saturated and the coordinators
are not, the load on them is bounded only by deadlines, by the transport's queue limits and by the
hedging budget.
