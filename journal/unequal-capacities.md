# Peers of unequal capacity

## Problem

All ranges had one size, and their count followed the peers. With ten 3 GiB and ten 400 MiB peers, release 0.5.0 refused
rows while the large ones were 11% full. A plan also ran on the leader's event loop, for about 40 ms at 256 ranges.

## Design

The balancer compared each range with the mean. It now compares it with a *fair size*, which is the mean until some group
cannot hold that. The [package's README](../src/topicring/balancing/README.md#capacity) has the rules.

| Question | Chosen | Rejected, by reasoning only |
|---|---|---|
| What a peer publishes | Its limits at its start, in steps of 9% | Free memory and disk as they change: on a shared host, every neighbour's growth would move rows. Byte counts: 250 kB more on each of 4,000 peers. |
| Fair sizes | Equal, capped at 60% of a group's capacity | Always proportional: a ring with much room would lose its equal, aligned ranges. |
| Whose capacity counts | The smallest voter's | The smallest member's: one small learner among 4,000 peers would shrink a range. |
| Which voters move | Those below 0.8 times their group's tier | Swaps that raise a group's minimum: a group with 3 small voters gains nothing from any one swap. Tiers in key order: each split would move the tiers of all later ranges. |
| A ring without learners | Merges two ranges, exchanges voters, and splits again | A voter that leaves before its replacement has arrived: the group would tolerate one failure less, by the ring's own choice. A permanent spare: 5 large and 5 small peers would form one range. |
| The stall | A worker thread, above 16 ranges | Slices on the loop: the view alone takes up to 7 ms. |

The merge needs room for two ranges. So regrouping begins at an eighth of the smallest peer, and slows bulk writes from a quarter on.

## Results

`python -m benchmarks.unequal_peers`: ten large and ten 400 MiB peers on 4 cores of a busy machine, with tiny rows, one run each. The sizes
were mixed at random over 4 groups without a learner. Both runs preceded the last three changes below.

| Large peers | 3 GiB | 900 MiB |
|---|--:|--:|
| Voters regrouped after | 60 s | 30 s |
| Rows at the first refusal | 32.7M | 6.3M |
| The large peers' resident memory then, of their limit | 93% (89 to 97%) | 85% (80 to 90%) |
| The ranges' use of their estimated capacities | 95 to 101% | 81 to 95% |

`python -m benchmarks.balancer_stall`: synthetic maps of 256 ranges of 20 members, on a bare event loop. Each plan includes the check of the
spread. The figures cover 2 runs of 2 cases, with 30 plans each.

| | CPU of a plan | Longest stall |
|---|--:|--:|
| Release 0.5.0, on a similar map, one run | 58 ms | The same |
| Ample capacities | 12 to 19 ms | 1.8 ms |
| Half full, or unsorted over a factor of 100 | 13 to 38 ms | 5.6 ms; typically 1 |

The sample of 50 ranges in that check saves the CPU, and the thread ends the stall. At 50 ranges, a plan takes 5 to 7 ms instead of 9.5.

In the ring model, peers of 2 or 3 sizes reached all of the best arrangement's capacity on 20 and 30 peers, and 92% on 120, which
keep spares. Sizes that are log-uniform over a factor of 100 reached 86 to 99%.

## Wrong guesses and failures

- **"Rows can flow through a small range."** They can, at under half of its size in each shift. With capacities that
  differ 100-fold, 2 of 24 model runs needed over 600 s after the load, and one of those refused rows at 34% of the capacity. A small
  range now moves behind the last large one. Afterwards, 12 such runs on 30 peers settled within 15 s.
- **"An empty peer takes 170 MiB."** It takes 207 MiB, and about 235 during a load. With the constant, 300 MiB peers refused rows at half of their
  published capacity. A peer now measures itself, and subtracts 48 MiB more.
- **The model's peers had protocol version 3**, so their records doubled each row's memory, as for release 0.5. That made a
  full range look half empty, and cost a search for a bug in the plan.
- **"The existing limit of bulk writes will protect a small range."** It allows 4,000 rows a second, a fifth of the model's smallest
  peers. When the rows doubled every 30 to 60 s, about half of the runs with many small ranges refused rows, the earliest at 7% of
  the capacity. A nearly full range now grows by 0.5% a second.
- **A full range waited for a split for ever.** It shifted nothing while it gathered founders, and had become too large for
  them. Such a range now shifts first. With this and the lower rate, 1 of 24 runs on 23 to 30 peers refused rows.
- **Two ranges each took itself for the largest**, so neither donated its learners to the other, and both counted as stalled for 45 s.
  Among unequal groups, the one with more members now splits: 0 of 56 runs refused rows. On 120 peers, 3 of 6 did, at 77 to 86% of their capacity.
- **Hot groups shared scarce learners unevenly** in 1 of 20 seeds, and in 2 with the thread's delay: donors with different maps chose
  one recipient, and nothing corrected that. The hot groups now even out their shares.

## Open

A peer that fits no range is in no record, so five of them never found a small range. A disk that another program fills is
noticed only by the reserve, and not by the balancer.
