# Two rounds or a predicted radius

## Problem

A query asks its home range for a radius, and then the other ranges: 89% of `topics` queries need that
second round. With 20 ms between hosts, three round trips, the client's included, use up nearly all of
an 80 ms target.

## Predictors, offline

100 ranges on real keys, boundaries on short prefixes, 6,000 top-20 queries. Each predictor is scaled
until 0.8% of the queries need a second round. Cells are ranges contacted, mean / p99.

| First round | 50M `topics` | 12.5M `topics` | 12.5M `blob` | 12.5M `sphere` |
|---|---|---|---|---|
| The home range only (two rounds) | 5.6 / 27 | 6.4 / 31 | 16.3 / 40 | 3.3 / 11 |
| A fixed number of nearest ranges | 26.0 / 26 | 29.0 / 29 | 39.0 / 39 | 11.0 / 11 |
| One radius for all queries | 12.2 / 38 | 14.7 / 40 | 21.5 / 43 | 5.1 / 16 |
| One radius for each home range | 11.3 / 38 | 13.1 / 39 | 20.7 / 40 | 5.3 / 17 |
| A radius that falls with the range's rank | 11.4 / 34 | 13.1 / 36 | 20.9 / 40 | 5.3 / 14 |
| Both of these | 11.0 / 33 | 12.8 / 37 | 20.0 / 40 | 5.3 / 14 |
| The radius of the nearest of 300 earlier queries | 15.1 / 49 | 17.9 / 55 | 23.6 / 42 | 7.3 / 27 |
| The same with 6,000 | 8.8 / 36 | 9.9 / 38 | 19.7 / 40 | 4.5 / 17 |

We expected one round for a few more peers, and expected a radius for each range to get there. Both were
wrong: a range holds about 20 topics of different density. The last row needs half an hour of one
coordinator's queries at peak load. So the first design used one quantile of the last 256 radii, which
needs no gossip.

## Across regions

1,000 peers and 50M descriptors, as in [wide-area.md](wide-area.md), at 3,000 queries and 500 writes a
second. The variants alternated in one ring. Each pair is one run before and one after unrelated CPU
work; that is too few to rank p99 values on these noisy machines.

| Variant | p50, ms | p99, ms | Peers contacted | Second round | Cores in use |
|---|---|---|---|---|---|
| Two rounds | 81, 84 | 148, 106 | 5.6, 5.7 | 87%, 87% | 42, 36 |
| 90th percentile | 58, 62 | 99, 134 | 9.4, 9.1 | 5%, 15% | 45, 43 |
| 98th percentile | 60, 60 | 130, 97 | 11.4, 12.4 | 14%, 4% | 51, 46 |

The 14% and 15% include coordinators on slow machines that had turned prediction off. Without writes, a
query cost 6.1 ms of CPU with two rounds and 7.1 ms at the 70th percentile (one run each; p50 57 ms, but
24% second rounds). A low percentile thus buys the median cheaply. Only a high one can move the p99 below
the 80 ms median of two rounds, and the p99 is the figure that matters most.

## On one machine

250 peers and 3.1M descriptors at 750 queries and 125 writes a second, on each of four 8-core machines,
in a different order on each.

| Variant | p50, ms | p99, ms | CPU per query, writes included, ms |
|---|---|---|---|
| **Two rounds** | 3.9, 4.6, 5.5, 9.6 | 20, 28, 62, 104 | 5.3, 5.3, 6.4, 7.0 |
| Predicted | 10.4, 9.2, 19.3, 208 | 72, 113, 102, overloaded | 6.7, 7.0, 7.7, 13.2 |

Here the additional calls take longer than the round that they save. With prediction, 1.0 to 2.1% of the
queries still counted two rounds, so the goal of one round at p99 is narrowly missed even then.

## Expected cost instead of a quantile

The 98th percentile doubled the peers, and still left the p99 above 80 ms. So we gave up one round at
p99, and looked for the fewest second rounds within 1.25 times the peers. Offline, from the real bounds
and exact radii of 3,000 top-20 queries over 100 ranges. Cells are second rounds at 1.1 / 1.2 times the
peers of two rounds, which has 81 to 91% of them.

| First round | 50M `topics` | 12.5M `blob` | 12.5M `sphere` |
|---|---|---|---|
| A lower quantile | 27% / 18% | 29% / 9% | 13% / 6% |
| **The number of ranges with the least expected cost** | 18% / 12% | 15% / 3% | 11% / 6% |
| The same, with radii grouped by the number of near ranges | 17% / 12% | 6% / 2% | 10% / 6% |
| The same, with each home range's median radius | 15% / 9% | 7% / 2% | 8% / 4% |

Expected cost adds one doubtful range, but not ten at the same distance, since it takes all ten to save
the round. A hint for each range would need gossip for each k, and gains 1 to 3 points at 1.2 times.

The value of a round, in needless calls; cells are the ratio of peers / second rounds:

| Value | `topics` | `blob` | `sphere` | 12.5M `uniform` |
|---|---|---|---|---|
| 6 | 1.13 / 16% | 1.07 / 21% | 1.14 / 8% | 0.89 / 55% |
| 4, plus 0.5 for each range asked | 1.07 / 28% | 1.07 / 34% | 1.12 / 10% | 1.00 / 92% |
| **4, plus 0.4 for each range within the median radius** | 1.18 / 15% | 1.16 / 14% | 1.12 / 11% | 0.96 / 20% |
| That, with k = 1 | 1.22 / 12% | 1.36 / 11% | 1.15 / 9% | 0.99 / 27% |
| That, with k = 1,000 | 1.07 / 22% | 0.92 / 25% | 0.71 / 20% | 0.98 / 10% |
| For comparison, the 98th percentile | 2.20 / 1% | 1.30 / 1% | 1.56 / 1% | 1.11 / 1% |

The second row was a mistake: asking fewer ranges then makes the second round look cheaper. Ratios below 1
are real, because the home range alone overestimates the radius. These counts assume that a first round
of several ranges finds the final radius. With the real plans, `benchmarks/fanout.py` gives 6.60 peers
instead of 5.56 for `topics`, and 15.5% second rounds instead of 87.6%.

We only reasoned about valuing a round more if a range has no near replica. Placement gives every range
one, and after a failure the map shows the loss only when the worst seconds are over.

On the second setup of [wide-area.md](wide-area.md), at 3,000 queries a second without writes. Each row is
three consecutive stages; all peers restarted between the rows.

| Mode | p50, ms | p99, ms | Peers contacted | CPU per query, ms |
|---|---|---|---|---|
| **`auto`** | 57, 56, 57 | 93, 89, 93 | 4.8 | 5.12, 5.04, 5.15 |
| `never` | 82, 81, 81 | 111, 108, 108 | 4.1 | 4.58, 4.34, 4.19 |
| **`auto`** | 57, 57, 57 | 92, 92, 92 | 4.9 | 5.00, 4.94, 4.78 |

## Landmarks

One distribution for all queries left 12.5% second rounds, so the p99 was that of two rounds. It also cost more
than its additional calls explained. Running the real plans on real tables (50M `topics` in 50 ranges, 4,000
queries) showed why: a radius that covers 98% of all queries is 2.4 times the median, and in 16 dimensions
that is no limit at all. Each speculative range ran a whole search and sent its hits.

| | Calls | Second rounds | Hits sent |
|---|--:|--:|--:|
| Two rounds | 4.05 | 83% | 26 |
| One distribution | 4.88 | 12.5% | 76 |
| The same, a round at 1 call instead of 4, a 16% smaller radius | 4.67 | 18.4% | 69 |
| The same, with the 90th percentile as the radius | 5.12 | 16.2% | 59 |
| Landmarks, a round at 8 calls + 1 per range | 4.40 | 1.4% | 42 |
| **Landmarks, at 32 + 2** | 4.63 | 0.4% | 42 |
| The same in a coordinator's 17th to 100th query | | 0.7% | |
| Landmarks, at 64 + 4, with a wider radius | 4.77 | 0.1% | 49 |

We first tried to tune the constants, as in the third and fourth rows. The radius itself had to be known better:
its logarithm has a standard deviation of 0.36, most of it between topics. The table of predictors above had
tried only what a coordinator learns from its own queries. The replicas can tell it far more, at once.

Offline, with 12.5M descriptors and coefficients fitted to each distribution. Cells are the standard deviation of
the error in the logarithm; then the ratio of peers / second rounds, with a round at 64 calls.

| Estimate | `topics` | `blob` | `nested` |
|---|---|---|---|
| A constant | 0.36; 1.87 / 1.3% | 0.50; 1.30 / 0.8% | 0.23; 1.43 / 0.4% |
| The distance to the nearest of 12,800 sampled rows | 0.22; 1.39 / 0.8% | 0.24; 1.18 / 0.4% | 0.15; 1.33 / 0.6% |
| 256 random rows of the home range, with their radii | 0.17; 1.35 / 0.9% | 0.17; 1.14 / 0.5% | 0.15; 1.31 / 0.4% |
| 128 farthest-first centroids, with their radii | 0.20; 1.32 / 0.5% | 0.23; 1.15 / 0.2% | 0.15; 1.31 / 0.5% |
| **256 of those** | 0.09; 1.20 / 0.1% | 0.11; 1.10 / 0.1% | 0.15; 1.30 / 0.4% |
| 256 in each of the 4 nearest ranges | 0.08; 1.19 / 0.1% | 0.09; 1.09 / 0.2% | 0.15; 1.30 / 0.4% |

- The count must exceed the number of topics that reach into a range, so 50 ranges get 400 each.
- The fit was close to the geometric mean of a landmark's radius and its distance. That is 0 at the landmark,
  so we use `hypot(radius, distance / 2)`, which is about as good on `topics`, `blob`, `sphere` and `embedding`.
- On `nested`, with 1,000 topics per range, that formula is worse than a constant: 0.37; 2.24 / 0.2%. So each
  coordinator also fits an exponent for the estimate. It settles at 0.37 there, and at 1 on the other data.
- A window of 256 has no 99.5th percentile. A logistic distribution through its median and 90th percentile does.

The production code, with the same constants for all data. Cells are calls / second rounds.

| Data | k | Two rounds | Predicted |
|---|--:|---|---|
| 50M `topics` | 1 | 3.19 / 75% | 3.79 / 0.2% |
| | 200 | 4.93 / 87% | 5.66 / 0.2% |
| 12.5M `sphere` | 20 | 2.63 / 70% | 2.93 / 0.3% |
| 12.5M `nested` | 20 | 3.73 / 83% | 4.21 / 0.9% |

It is weakest on `embedding` (22.0 calls become 23.9, with 4.8% second rounds and three times the hits, at a round
cost of 16 + 1) and on `nested` with k = 200 (11% second rounds). Building a range's landmarks takes 50 to 95 ms,
and an estimate 13 to 36 µs.

On real processes, `ff2f3eb` against `dc40550` alternately: 200 peers in 36 ranges on 32 cores, 3M descriptors,
1,500 queries a second, `--radius-prediction always`. No checked answer was wrong.

| | One distribution | Landmarks |
|---|---|---|
| More than one round | 14.9%, 13.7%, 13.0% | 0.8%, 0.4%, 0.3% |
| Peers contacted | 5.35, 5.25, 5.18 | 4.98, 5.03, 5.03 |
| CPU per query, ms | 4.84, 3.24, 2.55 | 2.77, 2.49, 2.44 |

The host was heavily contended in the first run, and the old code's CPU varies more than the gain. The last pair,
4% apart, is the most credible.

## Decision

`auto` predicts while the hedge delay, which tracks the replicas' service time, is below the round trip
within the region. It chose two rounds on one machine. Across regions it contacted 4.9 peers at 3,000
queries a second, 4.4 at 12,000 and 4.1 at 16,000, so it uses only spare CPU. After an overload, the hedge
delay takes a few hundred replies to fall, and prediction stays off that long.

Speculative requests carry a radius, so that a range that is not needed returns nothing. Sending none is
simpler, but makes each such range find and send k hits. That option was only reasoned about.

## A published percentile instead of a learned distribution

At 4,000 peers the decision above failed twice. One slow host raised the hedge delay, which turned prediction off
for its whole region: 88% second rounds. And a coordinator gets 0.75 queries a second, so its model was still
untrained for the first seconds of every load (51% second rounds in the simulator's first 10 s).

Now `auto` looks only at the links' round-trip time. A range measures the radius at 200 of its own rows, and sends
the 98th percentile of radius over estimate with its landmarks. That overestimates, as a range sees no other
range's rows, which is the safe side. The coordinator asks every range within that radius, and keeps one correction
factor. The regression, the logistic distribution and the expected-cost rule are gone (123 lines to 33).

`python -m benchmarks.fanout topics blob embedding --seeds 1 --sample-rows 0 --descriptors 4000000 --queries 3000`,
100 ranges, with an untrained coordinator:

| Data | Two rounds: calls | Predicted: calls | Second rounds |
|---|--:|--:|--:|
| `topics` | 6.93 | 8.1 | 0.37% |
| `blob` | 16.5 | 17.6 | 0.33% |
| `embedding` | 42 | 48.9 | 1.2% |

The earlier model was not rerun on these rings; its figures above are about the same on `topics`, and were 4.8% on
`embedding`. Only 0.4% need a second round although 2% exceed the prediction, because the requests search up to the
bound of the first omitted range. The exponent for `nested` data went with the regression; that data was not measured again.

The first version still fetched on a 5 s timer. It woke idle peers, and took about 9% of all CPU during a bulk load of
1,008 peers, for landmarks that were outdated in seconds. Fetches now follow changes of the map, and without queries
wait until the ring's size is stable.
