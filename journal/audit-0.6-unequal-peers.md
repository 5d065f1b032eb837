# The audit of unequal peers, workers and gateways, before release 0.6

It checks [P1 to P5](../docs/promises.md) on real processes.
No history had a violation. One run left two ranges unavailable.

## Method

All runs use the [fault campaign](../tests/faults/README.md#the-fault-campaign): 7 hosts as network namespaces, on 4 or 8 cores of a busy machine.
Except in the first, a script outside the repository extended it:

- **Peers.** 5 credentials with 2 or 3 workers, 2 unlimited peers, 6 with a `--max-disk` of 16 or 20 MiB, and 2 gateways.
- **Faults.** Also killed workers, changed worker counts with a power cut, isolated gateways, and a flipped bit in the 2 largest files of every member of a group.
- **Load.** Metadata of up to 1.3 KB that follows from the source and version, so each returned payload is verified. `words`, `any_of`, and facets on a
  unique field, which the checker reads as an answer. Bursts of conflicting writes and their duplicates. Files are evicted from the page cache every 3 s.
- **Thresholds.** Scaled down, so that the new paths run: segments of 3,000 rows, sealing from 200 KB, checkpoints from 512 KiB, and a row comparison every 5 s.

As a control, the checker reported 200 of 200 filtered answers from which one hit had been removed.

| Run | Commit | Faults | Calls | Sealed commands | Merged entries | Row comparisons | Result |
|---|---|---|---|---|---|---|---|
| `wide --dimensions 384`, 21 peers | 6162729b | 15 | 63,588 | | | | Passed |
| Unequal peers, workers and gateways | 7eaf309b | 19 | 44,885 | 5,204 | 601 | 917 | Passed |
| 18 peers of 0.5.0, upgraded between the faults | c3300d88 | 16 | 46,623 | 655 | 175 | 268 | Passed |
| Unequal peers, growing by 250 rows a second | c3300d88 | 19 | 70,870 | 7,575 | 3,004 | 463 | No violation, but findings 1 and 2, and so no final listing |
| Unequal peers, 48 dimensions, growing by 60 rows a second | 19b67ca8 | 18 | 49,625 | 5,259 | 2,808 | 243 | Passed |

No row comparison differed. Counts are summed over peers. One more run was discarded unchecked: an answer with fewer than k hits makes the
checker test its filter on every row, which needed a prefilter. Facet answers that name a row whose id no client learned (7 to 13%) were not checked.

The 16-bit search filter equalled brute force in 49,620 queries on 827 tables of 2 to 32 dimensions: lattices, rows one ulp apart, heavy tails, flat axes,
and magnitudes from 1e-44 to 1e14. The leader's token check refused none of 132 valid cases with unusual sources, on `l2` and `cosine`.

## Findings

1. **A lagging voter without space for a second copy can block its range.** Three voters rebooted, one lost its disk, and the fifth lagged by 11 entries.
   It needed a snapshot of 8.0 MiB and had 7.7 free, with the range at 69% of its published capacity. The range stayed unavailable for over 3 minutes, and `recover`
   refused, because the group "has a leader or can still elect one". It resumed within 15 s of a restart with a larger `--max-disk`. These faults are within the model.
2. **A damaged file of deduplication records on every member ends in an outage.** That exceeds the model. No member can repair it, and each restart or clock step then
   quarantines that member's whole copy, although its rows are intact. One member that lacked space deleted its copy as redundant while the range had no majority.
   The run did not try `recover` for that range.
3. The wide campaign could not load its rows: a batch of 5,000 was 39 MB, and got 413. Batches are now sized by their dimensions.

## Changed tests

| Test | Verdict |
|---|---|
| `test_wall_clocks_jump` | As strict for the promises. It no longer requires the refusal in the first 50 ms after the step. |
| The simulated disk records the sync of `load` | Sound: removing that sync fails `test_load_syncs_what_a_killed_process_may_have_left_unsynced`. |
| `test_most_of_the_capacity_commits[1-20-5]` | Unedited, but weaker: it reaches 1.61 of its computed capacity, against a limit of 0.8. |
| The gateways' final query, with k=20 | As strict as the members'. With k=1,000 it showed a bug, which has an expected failure in `test_bandwidth.py`. |
| `test_write_waits_in_the_group_during_an_election` | Weaker: a median of 5 seeds bounds neither of the slowest two. |
| Field indexes | Weaker: work bounds rose to 5,000 units, and nothing replaces the tests of an index's size, or of a timeout during cold reads. |
| The split of segment files; the `damaged_copy` warning; a follower's routine write | Slightly weaker: whole files, a 2 s wait, and "behind" for "behind by 1". |

Three have since been restored. The gateways' query has k=1,000 again, and field indexes have both tests.
The election's bound holds for each of 24 seeds: an attempt that waited in the group for a leader outlasted its 2 s start deadline,
and the coordinator then backed off for up to 0.3 s. It now repeats that attempt at once, and the slowest write fell from 3.86 s to 3.56 s.

## Not checked

Lost unsynced writes, gateways behind a proxy, memory limits, the unscaled thresholds of sealing and row comparison, more than 25 peers, and separate machines.
