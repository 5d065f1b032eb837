# The audit of storage, writes and queries, before release 0.6

**Problem.** Release 0.6 replaced the stored format, deduplication, write admission, the query path and the kernels at once. Most of their tests shrink the
constants to reach merges, checkpoints and cold reads. A model that wrote none of that code checked it on real processes with default settings.

**Result.** No run lost a write, or gave a wrong, stale or silently incomplete answer. Two defects appeared only at 400,000 rows or more: a selective filter
could fail indefinitely, and each such failure kept replaced segments in memory. Both are fixed.

## The promises, and their checks

| Promise | Check |
|---|---|
| P1 Durable | After the faults, each peer's listing of its own range has every acknowledged revision. So do the digests and the publisher's count. |
| P2 Fresh | Each revision and each absence in a query, lookup or listing was possible during that read. |
| P3 Exact | Float64 brute force, bit for bit, with ties, filters, `distinct`, `after`, `fields`, `max_ranges` and batches; in a partial answer, outside its missing ranges |
| P4 Explicit | No `internal` error. A write that was refused for space is never visible. |
| P5 Conserved | No duplicate or changed id through splits and merges. Each `deleted` flag agrees with the earlier writes. |
| A late write undoes nothing | Acknowledged requests are sent again after a later write, and opposite ones with a key 4 s older, up to minutes later. |
| Damage reaches no answer, and is repaired | Every payload is generated again from its key and revision, and compared. |
| A migration loses nothing | Kills during it; and without room, the old release starts again. |
| `sync` can be interrupted | After each interruption, every source has all its old or all its new vectors. The repetition equals the file, and a further one writes nothing. |

## Method

A re-harvest of 400 to 2,000 rows a second ran beside single writes, lookups and 8 to 15 queries a second. Metadata was real text: up to 1 KiB, and 8 to 16 KiB in 1% of
the rows. The peers' files were evicted from the page cache every 2 s. Each peer had its own `--host`. All processes shared 4 cores, often with a second run, so the
timings below show only orders of magnitude. No unsynced write was lost, because the peers shared a kernel.

| Run | Commit | Faults | Result |
|---|---|---|---|
| 10 to 15 peers, 290,000 rows | 4a6efe89 | Kills of 2, 3 and all; pauses, partitions, wiped disks, joins, leaves, splits, merges | 8,057 answers and 968,000 row writes checked |
| 5 to 10 peers, 860,000 rows in one range | c3f18179 | Damaged files before a copy and a split; kills during the split; a merge | 5,567 answers and 1.7M row writes checked. Findings 1 and 2. |
| 384 dimensions, fitted, 58,000 rows | d638375d | Kills, a partition, damaged files, splits, a merge | 2,088 answers checked |
| Damage, 140,000 rows | f6603def | On 1 or 2 voters, running or stopped: flipped bits in each kind of file, truncated logs and segments, deleted deduplication files. Then flipped bits on all 5. | Repaired or copied again, except on all 5: finding 3 |
| Disks of 200 MiB | 4a6efe89 | Filled by rows; a restart and a wiped disk while full; then all but 5 MiB taken by another file | Reads and deletions went on, though a log filled its disk twice. Registrations resumed 81 s after the last deletion. |
| A ring of 0.5.0, 240,000 rows | 686dcdff | Upgraded one at a time, with kills during migrations, and copies, splits and merges while mixed | 7,763 answers checked |
| New fields in a mixed ring | 39c82b2d | The last old peer running, stopped and returning; each release's commands against the other's peers | Served correctly or refused. 16 KiB was refused until the last upgrade. |
| Migration from 0.5.0 and 0.4.0, 120,000 rows | d638375d, bdc8430b | No room; then all 3 peers at once, with kills | Refused without a change; then complete, with its deduplication records |
| `recover`, 145,000 rows | e2e482ad | A power cut, a lost majority, an empty restart, and `--restore` after another restart | Every row returned |
| `sync` of 60,000 sources | f6603def | SIGKILL amid its writes; export and restore | Equal to the file |
| The fault campaign, 21 peers | e2e482ad | Every fault, seed 61 | No violation in 70,000 requests |
| Bounds of fitted cells | 39c82b2d | 6 samples from 1e-25 to 1e12, with rows and queries unlike them | No bound above a distance in 13,284 rankings |
| [Search in words](../docs/analyst.md#search-in-words), as written | 686dcdff | Bad texts, a missing model, 46 variants of a CSV catalog | No misreading, and clear refusals |

## Findings

1. **A selective filter never got its index.** With 630,000 rows, evicted pages and one query every 1.5 s for 1 value of 5,000, 45 of 45 queries timed out. Beside
   it, 0.5.0 answered all 45. A search first reads payloads until it has done half the work of a build, priced as cached reads. A cancelled search recorded none of that
   work, so each began again. A tight loop on a warm cache failed only twice, which had hidden it. Now a timeout causes the build, and merges keep indexes: in its author's run,
   only the first 3 of the 45 were refused. Those refusals recur after a restart.
2. **A failed handler kept its view of the table.** Its task, exception and frames formed a cycle, and full collections are rare. A leader with 423,000 rows held segments
   of 1.58M rows and 470 MB; one collection left 209 MB. Clearing the exception's traceback and context after the reply left no such segment on 5 of 5 peers.
3. **Repair takes whole files.** Four members had the same file, each with other damaged blocks, and the fifth a damaged one of its own. None was repaired, and an empty member could not
   join. That exceeds the fault model, but 0.5.0 rewrote such a replica from memory.
4. **The simulator's audit ignored `CorruptDataError` in every seed,** also without injected damage. It now fails on damage that no fault explains. This was the only replaced test that a second reading found weaker.

**Wrong guesses.** The first run's 4% of refused queries looked like the shared cores, and a sequential test on 150,000 rows seemed to confirm that. Counting refusals by
filter showed finding 1. A row that was "lost" at 384 dimensions was the checker's error: two texts of one source had the same embedding, and so one id.
