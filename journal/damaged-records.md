# Damaged deduplication records on every member

[The audit](audit-0.6-unequal-peers.md) flipped a bit in the same file of records on all 5 voters. Each restart then quarantined a copy whose rows were intact,
`recover` could only restart the range empty, and one peer deleted its copy while the range had no majority. The simulator reproduced both.

## Deleting an unreadable copy

Its keys are unknown, so every range must be healthy. That was read from the range map, but a record outlives its group's majority, and a ring of one range
has no neighbour to report the loss. Now every owner must commit an entry on 3 disks during the check, which the retention of old copies already required.
The map only saves the calls that would fail.

The other deletions were read for the same mistake. A readable copy needs a survey with confirmed leaders. A removed member needs a leader's
barrier on 3 disks, and a sweep of the ring only quarantines. None trusts the map.

## Reading the copy

The rows need no record. The log after the checkpoint does: a leader also logs duplicates, and only the records tell them from new writes.

| Option | Result |
|---|---|
| Open the replica without the damaged block | Members would apply one log differently. Not built. |
| Evict the block by a new log command | It helps only while a majority has not restarted. Added later, for [10.237](bugs/bug-10.237-damaged-records-block-joins.md). |
| `recover` skips the block, and relies on its request floor | The first guess. A logged duplicate undoes a later write, and so does a late one from a fast clock, which is above the floor. |
| It also expires the block's span of issue times before the replay | That drops each new logged write from that span: up to 60 s of them after one fast client, or the batches in flight during a load. |
| **The checkpoint has 8 bytes for each request in a file: its issue time and a 16-bit hash** | The replay omits only those requests, and afterwards their times count as evicted. Chosen. |

The disk's thread computes the fingerprints as it writes the file. They add 8 bytes to the 112 of a request in memory, and 8 before compression to each checkpoint.
The effect on the write rate was not measured.

The replay can still omit two kinds of acknowledged rows, and logs their number: later parts of a request whose earlier part is in a damaged block,
and a write that was over 2 minutes old at its append, which an eviction may have expired.
The restored state keeps no reference to a file of records. Otherwise an intact block would carry its damaged file into the new group.

## Results

| Check | Before | After |
|---|---|---|
| Simulator: a flipped bit, a short file or an unreadable one on 5 voters, which all restart | The range restarts empty, or `recover` fails | Every row is restored, and a logged and a late duplicate change nothing |
| The same with a flipped bit, and 3 restarts | `recover` fails | The same |
| 5 real processes, 100,000 rows, 2 damaged files each | Not run | All rows are listed |

Running members still cannot repair such a file, or serve a copy, until its records are evicted. So the third restart stops the range until `recover`.
