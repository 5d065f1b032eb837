# Benchmark method

The benchmark shares its machine with up to 1,000 peers, must offer 20,000 requests a second, and must
check answers over 50 million rows while writes go on. Figures are from a loaded 32-core machine.

## Load generator

It uses a callback HTTP client of about 170 lines. Against a fixed-response server on 1,000 ports,
3 processes held 20,000 queries/s with no miss at 60, 61 and 57 µs of CPU per request: 1.2 cores. Its
own send lag had a p99 of 2.5, 16.6 and 1.6 ms, at a load average near 100. The event loop's 1 ms timer
resolution adds about 0.5 ms to the median latency. aiohttp's client was not measured.

Three choices keep the figures honest:

- A miss counts as 3 s. Otherwise fast refusals would improve the p99 of an overloaded exchange.
- A write is retried until acknowledged. Otherwise a stall with quick refusals would not show.
- Idle CPU is measured until two windows agree. Right after a load it includes compactions, which would
  understate the CPU per query.

## Brute force

A kd-tree would be faster, but it is one more index that could be wrong, and needs all rows in memory.
Instead the rows are generated again in chunks, and a float32 matrix product with a margin discards
pairs beyond each query's current k-th distance; the rest are computed in float64. The radius never comes
from the answer under test. One run of 2,000 queries over 50 million rows took 56 s on 4 threads
(129 s of CPU) and 533 MiB.

## Concurrent instances

Instances on different machines share no clock and no history. A written descriptor's source encodes
the seed of its vector, so any instance can verify any hit's distance; only the writer checks its timing.

Deleting loaded rows would exercise deletion from compacted index segments, but other instances could
not tell it from a loss, and an interrupted run would spoil the data. So a run deletes only its own
registrations, which may flatter the cost of a deletion.
