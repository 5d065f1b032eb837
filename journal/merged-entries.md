# One log entry for the writes of a hold

## Problem

With [holds](write-batching.md), a re-harvest wakes each member about once a second, but still gave it 13 entries each time. On 1,000 peers the budget is
3 ms a second for each member, everything included. One range took 2,100 single writes a second, no more than release 0.5.0.

**Method.** Wrappers that read the thread's CPU clock around 40 functions, in one group of 20 real peers (`benchmarks/group_writes.py`) with 120,000 rows, 40 searches a second
on each learner, and 1/50 of the re-harvest. They shared 4 cores of a busy machine. A sampling profiler had too few samples: a learner is 95% idle.

## Where a learner's time goes

µs a second above the same queries without writes; one run each. The first run had top-20 searches, which flush more often than one range's share of a query does.

| | An entry for each write | Merged, and a buffer of 1,024 rows | Floor, estimated |
|---|--:|--:|--:|
| Decompressing 90 KB | 330 | 250 | 90 |
| Decoding and tracking | 250 | 180 | 30 |
| Applying, without the table and the records | 330 | 130 | 30 |
| Deduplication records | 400 | 280 | 50 |
| Finding and marking replaced rows; the buffer | 490 | 240 | 150 |
| Flushes | 880 | 500 | 200 |
| Merges | 540 | 280 | 200 |
| The replication protocol | 430 | 250 | 100 |
| The log file | 240 | 190 | 100 |
| **Sum** | **3,890** | **2,300** | **950** |

TLS and wake-ups add about 500, and checkpoints an estimated 250. The searches themselves became 20 µs slower, or 800 a second, through the buffer and the small segments.
No part is large, so 20 copies of 5,000 rows a second cost at least 2 cores, and about 3.5 are within reach of Python.

## Options

| Option | Outcome |
|---|---|
| Apply a run of entries in one step, with no change to the log | Reasoned. Members apply different runs, so the step must equal the sequence exactly. Each write may evict records, which changes the next one's checks. |
| The leader states that the requests are new, and members skip the lookup | Reasoned. A pending stage of a handoff can add a record of the same request, and the counts that decide evictions would then differ after a restart. |
| Members keep entries undecoded for 10 s | Reasoned. A search that a pending row could change would wait about 7 ms, and 4% of the queries have one. |
| Learners write no log | It is 190 µs of 2,300, and a restart would fetch the entries again. |
| One entry for each publisher's deletions | By arithmetic, 6 entries a second instead of 2. |
| **One entry for each kind, with all rows in key order, and each request's positions** | To readers, handoffs and the table it is one ordinary write. Members check every request themselves, and apply them one by one unless all are new. |

No commit or lease rule changes. A property test compares a merged entry with separate ones, and a quarter of the simulator's seeds hold and merge every write.

## Each change

| Change | Before | After |
|---|--:|--:|
| A hold lasts until earlier writes have committed: single writes a second on one range of 5 peers; µs of CPU each | 2,131; 1,248 | 2,544; 990 |
| Merged entries: the same | 2,544; 990 | 3,484; 619 |
| Merged entries: a learner's decoding, applying and records in the re-harvest, µs a second | 1,310 | 840 |
| A buffer of 1,024 rows instead of 256: flushes and merges, µs a second | 1,420 | 780 |
| Entries of up to 64 KiB are routine, instead of 4 KiB | | Not measured by itself. Otherwise 15 merged single writes would lose their short append. |
| An entry peer dials a leader after 5 relayed writes | | Not measured by itself. A publisher stays with one peer, so it saves 2 of 4 messages for each range's share of a batch. |

Each figure is one run on shared cores. [The batching entry](write-batching.md#against-release-050) has the alternating runs.

## Stalls on large batches

A batch of 32 MB held the entry peer's loop for 31 ms of CPU while it joined its slices, which a thread now does. The leader then compressed 16 chunks in one iteration, for up to 47 ms, and now takes
one in each. The longest stall left has 17 ms of CPU. A load of tiny rows took 73,000 and 65,000 a second with that limit, and 82,000 and 60,000 without.

## Wrong guesses

- **That an entry costs 25 µs.** It took 60 in a warm loop, in about 45 calls, of which none had over a tenth.
- **That a larger buffer would end the flushes.** A search that finds a buffered row flushes, and at 1,000 peers that happens at about 800 rows.
  Merging such hits into the result would save about 100 µs a second, for a second search path.
