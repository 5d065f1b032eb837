# A balancer that comes to rest

## Problem

Release 0.6.0 had five known ways to move rows or members for ever, and several to refuse rows while the ring had room. Each was found by one seed or script, so we did not know how many more there were.

## Method

`tests/support/balancing/random_rings.py` draws rings of 10 to about 40 peers for the [ring model](balancing-policy.md): capacities over a factor of up to 100, workers, regions, `--no-vote`, a topic
with large rows, hot keys, a load of up to 1.2 times the capacity, and sometimes late, killed or dead peers. A ring must stay unchanged for 130 s within 900 s. It must not answer `insufficient_storage`
below 88% of the sum of its ranges' capacities, unless a group is dead. We traced each failure, and changed the rule that caused it.

| Policy | Rings | Never at rest | Refused early |
|---|--:|--:|--:|
| 0.6.0, with a coarser load, no faults and a limit of 85% | 1,000 | 16 | 151 |
| Measured sizes and writes, and the fixes up to [10.492](bugs/bug-10.492-stalls-reverse-shifts.md) | 1,200 | 4 | 1 |
| Most fixes of [10.493](bugs/bug-10.493-voters-and-learners-cycle.md), on new seeds | 1,500 | 2 | 0 |
| All but the last fix of 10.493, on new seeds | 1,000 | 3 | 0 |

The rings of the first row are not the same, and there each full range counted as a refusal. So the rows show an order of magnitude, not a gain for each change.

## Decision

The plan was one measure, such as the sum of the squared sizes, that each voluntary step must lower. **We did not build it**, for three reasons, of which none was measured anew:

- Shifts downstream of an oversized range raise that sum before the excess arrives. Without them, [a load settled later](shift-flows.md).
- Each cycle that we traced consisted of steps that had improved their own measure *as predicted*. The prediction was wrong: a split that never came, a dead partner, writes that no cut divides,
  or a leader that judged the spread differently. A shared measure would have used the same predictions.
- Most cycles moved members, whose goals have no common unit with rows.

Instead, each kind of step has a goal that the steps do not change, and relies only on what was measured. [The README](../src/topicring/balancing/README.md#why-the-changes-end) lists them.
That is an argument for each kind, and no proof for their combination. The random rings are the evidence for that.

| Question | Chosen | Rejected, by reasoning |
|---|---|---|
| One size for memory and disk | The larger use, with bytes as a third resource whose weight falls as the ring fills | A weighted sum: it is additive, but refuses rows at two thirds if both resources are scarce. A switch at a threshold: noise would reorder the ranges. |
| Writes | Each key counts at most 4 times a second | Leaving out the keys that a sample shows to be hot: the sample's resolution changes with each split. |
| A disk that another program fills | Nothing | Lowering the capacity while voters report low space: shedding ends the report, and the rows return. |

## Results

With `python -m benchmarks.balancer_policy load sorted-load`, as mean (maximum) seconds until the last change:

| Peers; seeds | Random order, before | After | Sorted, before | After |
|---|---|---|---|---|
| 200; 8 | 17.2 (19.7) | 17.2 (20.1) | 33.9 (43.5) | 34.5 (43.5) |
| 1,000; 4 | 6.6 (7.5) | 6.6 (7.5) | 53.5 (65.9) | 53.5 (65.9) |

A plan for 256 ranges takes 9 to 18 ms, against 10 to 16 (`benchmarks.balancer_stall`, two alternating runs on a shared machine).

Eight rings of 120 unequal peers first refused rows at 95 to 97% of their ranges' capacities. That was 80 to 96% of the best grouping without spare peers. Of 100 rings of 10 to 36 peers, 87 reached
90% of that grouping, and the worst 75%. The worst had groups of 10, and so fewer ranges.

## Wrong guesses

- **"A nearly full range should slow toward zero."** Its rate was its free space over 30 s. One batch then blocked the bulk lane for up to 30 s, even in a ring of one range, and two simulator
  seeds failed. The model's small batches had hidden that. With 429 for a range that fills, the old 0.5% a second passes as well.
- **"Seed 1002462 does not reproduce."** It and 24 variants passed on 0.6.0. Its fitted grid depended on the CPU's BLAS kernel.
- **The first model load arrived in whole samples**, of up to 12% of a small range each. That could fill a range between two plans.

## Open

Two of those last three rings [still move learners](bugs/bug-10.494-impossible-split-moves-learners.md), so the balancer does not always come to rest.
A ring without learners regroups only under 40% full. Five peers that fit no range do not found a small one. Neither was tried.
