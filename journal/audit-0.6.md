# The audit of release 0.6.0

It checks what [the promises](../docs/promises.md) state on real processes, at commit 93a9de11, with Python 3.11. It was made by a model that wrote none of the product.
**No history had a violation, and no peer process exited by itself.** One case fails, as known issue 5.26 says it does.

## Method

Clients record every request and response, and [the checker](../tests/faults/README.md#checking-a-running-exchange) compares them with each promise and with brute force.
Hosts are network namespaces on 8 to 16 cores of a busy machine. The first four runs below are the unchanged [campaigns](../tests/faults/README.md#the-fault-campaign).
The others use scripts outside the repository, which add this to [the previous extension](audit-0.6-unequal-peers.md#method) and its scaled-down thresholds:

- **Delegation and holds.** Each host reports 95% and 10% load in alternate minutes. A query is delegated from a mean of 0 peers and a timeout of 1 s, and lag levels start at 12 ms.
- **Re-harvest.** One publisher sends batches of 100 to 500 new, edited, moved and withdrawn rows beside the queries.
- **Discards.** One of 5 voters misses a rewrite of 15,000 of 20,000 rows, and returns with a small `--max-disk` while 2 others are down. Within 0.3 s of its discard, a further fault follows:
  it is killed; both running holders are wiped or cut off; all three lose power; or two peers return on old or empty disks.
- **Damaged records.** A run of deduplication records is sealed at 512 requests or 4,096 rows. On all 5 voters, such files get a flipped bit, are truncated or are deleted.
  After `recover`, 100 acknowledged writes are sent again.

## Runs on 93a9de11

Each ran once.

| Run | Faults | Calls | Acknowledged writes | Complete answers | Partial answers | Result |
|---|---|---|---|---|---|---|
| `leases` | 15 | 66,704 | 9,479 | 31,303 | 4,783 | Passed |
| `quorum --institutions 3` | 15 | 65,449 | 10,590 | 33,826 | 5,239 | Passed |
| `upgrade`: 19 peers of 0.5.0, one at a time | 15 | 85,740 | 14,524 | 49,672 | 3,542 | Passed |
| `wide --dimensions 384` | 15 | 65,044 | 9,842 | 26,488 | 10,069 | Passed |
| Unequal peers, workers and 2 gateways, over HTTPS; ended early for lack of time | 9 of 19 | 26,899 | 5,563 | 9,221 | 1,776 | Passed |
| An upgrade of 11 peers of 0.5.0, with long payloads and flipped bits | 16 | 44,921 | 11,846 | 13,058 | 1,144 | Passed |
| Discards | 6 | 40,166 | 3,660 | 10,739 | 0 | Passed |
| Discards under a leader of 0.5.0 | 4 | 26,680 | 2,819 | 8,620 | 0 | Passed, with finding 1 |
| Damaged records | 3 | 14,039 | 1,121 | 3,507 | 0 | Passed |

`tests/compatibility/test_stopped_rings.py` passed all 8 tests: rings of 3 and 10 peers of 0.3.0 (53c840f), 0.4.0 (541bfb5) and 0.5.0 open with every descriptor.

The counters of the five extended runs show that the new paths ran:

| Path | Count |
|---|---|
| Sealed commands; merged entries | 10,734; 2,200 |
| Answers from a delegate; fallbacks to the entry peer | 3,810; 366. `topicring_delegated_queries_total` ended at 898 and 687 in the two larger runs, although restarts reset it. |
| Holds that were shortened to end with a heartbeat | 932 |
| Discards; of those, under a leader of 0.5.0 | 11; 3 |
| Recoveries from damaged records | 3. A replay omitted up to 16 logged rows as possible duplicates, and no acknowledged write was lost. |
| Row comparisons; mismatches | 547; 0 |

## Promise by promise

| Promise | How it was checked | Result |
|---|---|---|
| P1 Durable | Each run's final listing has every acknowledged write, after 2 wiped disks, 2 old disks, clones and power cuts. | Held |
| P2 Fresh | A query and a lookup follow each single write through a random peer or gateway, also during pauses, partitions and stopped clocks. | Held |
| P3 Exact | Each answer equals brute force, outside its missing ranges: with filters, `distinct`, `after`, batches, facets, 384 dimensions and delegates. Each returned payload is compared. | Held |
| P4 Explicit | Every error is a documented one, no refused or cancelled write is visible, and no late duplicate undoes a write. | Held |
| P5 Conserved | Ranges move throughout the six larger runs. No response has a duplicate or an unwritten row, and each replica's count equals the listing's. | Held |
| A range serves while a majority runs | Full service must return after each fault, with no operator. `recover` ran only where the manual requires it. | Held, except in finding 1 |
| `recover` keeps the best copy, and refuses earlier requests | The damaged records, and one confirmed election | Held |
| A ring upgrades one peer at a time, and old data opens | The three runs with 0.5.0, and the stopped rings | Held |
| Grants, disputes, exports, tokens and revocation | Only by the regression cases below | Their cases pass |
| No read returns a write on under 3 disks | Only by removing disks; a history cannot count them. | No violation seen |
| Under 300 ms at 3,000 queries a second | Not checked here; see [performance](../docs/performance.md). | |

## The checker's controls

A planted bug removed the first hit of 44 delegated answers in a running ring, and the checker reported exactly 44 calls.
It also reported all 979 violations that were planted in the HTTPS run's history: omitted hits with and without a filter, duplicates, partial answers shown as complete, stale versions,
wrong payloads, lost rows in a lookup and in the listing, undocumented errors, and visible refused writes.
A first version of that control, on an earlier history, had 7 of 1,000 unreported, all lost rows. It could choose rows that a deletion had overlapped, whose absence is legal; the second version excludes rows with any deletion.

## Regression cases

The 128 scripts of earlier bugs, which are outside the repository, gave 127 passes and one failure: known issue 5.26.
25 of them run as adapted copies, because commands or formats have changed. Their differences were read, and three copies are not as strict as their originals:

| Copy | Difference |
|---|---|
| A second upgrade after a rollback to 0.3.0 | It may run `recover`, where the original allowed no operator. |
| A recovered rival returns | It accepts a dispute and `recover --keep`, as the manual now specifies. No peer may list other rows meanwhile. |
| A rejoining peer frees its old copy | The limit is relative to the smallest other peer, and was changed after a failure. It would miss a leak on every peer. Here the peer had 244 MiB, and the original limit would have been 290. |

The copies were not run against the releases that had the bugs.

## Findings

1. **A leader of 0.5.0 asks for twice the range's size.** A lagging voter of 0.6.0 with less than that neither discards its copy nor catches up, so a group that needs it stays unavailable.
   The range resumed when another voter returned or the limit was raised, and lost nothing. This is the rule of the older release, so it has no test.
2. The upgrade and wide campaigns each spent about 6 minutes after their last fault before their verdict. In the first, a sampled stack was in the checker's evaluation of a filter.

## Earlier runs

These preceded the last two fixes, on f0fa9642 and df35d324. None had a violation.

| Run | Calls | Notes |
|---|---|---|
| Unequal peers, workers and gateways, all 19 faults | 53,115 | 2,791 delegated answers |
| The same with 384 dimensions and HTTPS, 9 faults | 25,945 | 691 delegated answers |
| 4 discards | 30,681 | |
| 3 recoveries from damaged records | 18,165 | |
| Two runs under a leader of 0.5.0 | 52,864 | 3 discards, and finding 1 twice; once after a discard, when 2 disks had been wiped |
| Two runs whose script restarted all running voters at once | 34,685 | The first showed known issue 1.11, and the second its equivalent in 0.5.0. Neither reached a discard. |
| Two runs that the script's errors ended | 15,353 | No final listing. One ran `recover` before a peer listened, which was rightly refused. |

## Not checked

- The exit of a peer in [a load of 5 million rows](measurements-0.6.md) is still unexplained. No run here had over about 40,000 rows.
  That load had the stall detector on; running it beside 4 busy threads caused no crash in 4 runs of 40 s.
  A first version of that script exited with 1 with and without the detector, and one of 2 later controls without it timed out; neither was investigated.
- Lost unsynced writes, memory snapshots, memory limits, groups of 3 voters (the fix of bc7a76b4), gateways behind a proxy, and more than one publisher.
- The unscaled thresholds of delegation and sealing. No counter shows that a payload was read from the disk; its files were only evicted from the page cache every 3 s.
- Facet answers that name a row whose id no client learned.
- Python 3.14, more than about 25 peers, and separate machines.
