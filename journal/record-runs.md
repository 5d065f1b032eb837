# Deduplication without ceilings, and one check for late writes

**Problem.** A range kept the records of at most 262,144 requests and 2.7 million rows, for 120 s. One publisher so got 13,200 bulk rows a second, and its
single writes stopped for 35 s in every 120. At five times that rate a member holds 8 million rows of records, which at 56 bytes each would exceed the
table's own share of memory, and every checkpoint wrote all of them again. Separately, five structures answered "has this key been written since?":
an index of issue times with a sliced scan behind it, a queue of recent changes, an index of digests after a recovery, and an index of markers.

## What was wrong in the plan

The plan was a logged command that switches a group to new limits. None is needed. Since 0.5.0 a write's entry names the time up to which it may evict,
and the hard limits decide nothing on apply: only the leader's admission reads them. So the replicated behaviour stays that of 0.5.0, the recorded logs of all
releases replay to their digests, and the leader lifts its limits once the group's configuration has version 6. There is one apply path, not two.

## Options

Only the last was built. The sizes of the others are arithmetic.

| Option | Memory a row | Flaw |
|---|--:|---|
| The same dict, with larger limits | 56 | Checkpoints rewrite it. A late write scans it for seconds. |
| A prefix and a hash in place of the key | 24 | A handoff to a group of 0.5.0 needs whole keys. |
| Only the leader deduplicates, from disk | Under 1 | A second apply path beside that of the old logs, and a new leader's first retry waits for the disk. |
| Runs sorted by key hash | 24 | The open run needs another index than the sealed ones. |
| **Runs with a hash index in memory, and their keys in files** | 27 | A lookup by key visits every run with a later issue time. |

The index keeps 96 bits of each key's hash. With 64, a request of 10,000 rows has a false match with a probability of 3e-12, which a saturated range reaches
within some thousand years; for a deletion that is a wrong outcome. The key's own last 16 bytes are no substitute: a client may delete ids that differ only in the others.

## Each change by itself

The history alone, in one process without a table, at a steady rate for 150 s of issue times. Issue times were up to 20 ms out of order. Both releases ran
at the same time on a busy machine, once. Keys were in files wherever a checkpoint would have moved them.

| | 0.5.0, without its limits | Runs | And one lookup a request, and a Bloom filter a bucket |
|---|--:|--:|--:|
| 66,000 rows/s in entries of 1,700: CPU a row, µs | 0.88 | 0.69 | 0.53 |
| Memory a row, bytes | 56 | 27 | 27 |
| Longest entry, ms | 19 to 25 | 4.4 | 3.4 |
| Check of an overdue entry that is 30; 110 s old, ms | 1,200; 4,400, in slices | 41; 149 | 8; 28 |
| 3,500 single writes/s: CPU each, µs | 16.5 | 34.0 | 17.6 |
| Memory each, bytes | 218 | 125 | 143 |
| Longest entry; a capture, ms | 25; 28 | 2.3; 0.4 | 1.7; 0.4 |
| Check of an overdue write, ms | 1,400 to 1,900, in slices | 0.6 | 0.4 |
| Entries of 15 rows, 100 rows/s: CPU each, µs | 29.8 | 17.9 | |

The first version doubled the cost of a single write: it looked the request up three times, each over 100 runs. The filter is there because the check
is now synchronous, and each run cost a late key three cache misses. The last column's 143 bytes were not investigated; the sizes of its arrays are unchanged.

The leader rounds its eviction time down to a second, so members evict in batches of 64 with warm caches. That was not timed by itself.

## On real peers

`benchmarks/range_ceiling.py`: 5 peers and the load on 4 cores of a machine at a load average of 37 to 60, for 300 s, once each. Rows were replaced from 4 million on.
This release also had its new storage and write path.

| | 0.5.0 | Now |
|---|--:|--:|
| Bulk rows/s: mean; the worst 10 s | 16,200; 4,400 | 33,100; 21,400 |
| CPU of the group a row, µs | 81 | 94 |
| Single writes/s: mean; the worst 10 s | 1,749; 0 | 1,132; 989 |
| The same for 20 s at a load average of 30, two runs | 2,361 and 2,547 | 2,137 and 2,359 |

No write was refused now, and no window shows a limit. The bulk rate is that of these cores. The 300 s run of single writes used only 1.7 cores, so something other than
the records held it back, probably the longer batching on a busy host. It shows that the stops are gone, not that the rate has doubled.

## The limit that remains

Voters already reported their spare bytes once the records took a large part of them. The leader now takes the spare bytes of the voters that it needs, a majority and at least 3,
so one small voter does not slow the group. A publisher that holds more than is free may add a quarter of both in each 120 s, and the excess is refused at once. A hard share alone
causes the stop: the records of a burst expire together. A rate in proportion to the free bytes alone falls to 2% before the first record expires.

## One check

A run's index gives each key's outcome, digest, issue time and log index, and the pending entries form a temporary run. `late_writes.py` reads that once and applies three
rules. It replaces 359 lines in three modules, and the indexes of markers and digests in the history, with about 200. Two rules changed:

- An overdue registration is refused if *any* later registration has other content. It was accepted if the latest one was equal, which changed nothing.
- A repeat of a registration no longer counts as a change for a deletion by source, because it adds no record. It changes no descriptor either.

Cancellations, guards and markers are decoded into `WriteKind` in one place. On the wire and in the log they remain deletions in reserved names: a second form would need the first one beside it.
