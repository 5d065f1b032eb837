# Immutable segments

## Problem

A table of 125,000 to 500,000 rows takes single writes and bulk loads, is captured for snapshots and
handoffs, and must stay in kd order for searches. None of this may stop the event loop for more than
a few milliseconds, and a row should take under 200 bytes. All timings here are from a fully loaded
machine.

## Structure

| Option | Outcome |
|---|---|
| A mutable kd-tree | Reasoned only. A capture needs copy-on-write, and key order needs a second mutable index. |
| Segments and a write buffer | Reasoned only. Every read would have two implementations. |
| **Every upsert is a segment** | One row takes 20 to 34 µs at the median, and 36 to 59 µs with its share of merges. That seemed to leave a buffer little to gain, but [one was added later](single-row-writes.md). |

Each extra segment slows a search. Mean µs on `topics`, cache-cold, for the same 125,000 rows:

| Segments | Home | Neighbour |
|---|---|---|
| One | 112 | 31 |
| One large, and 4,600, 360, 35, 4 and 1 rows | 134 | 47 |
| Three equal | 160 | 47 |
| Seven equal | 205 | 71 |

Fewer segments cost more merging. µs a row for a whole load, two runs each:

| `size_ratio` | 100-row batches | 5,000-row batches |
|---|---|---|
| 1 | 7.7, 7.6 | 3.7, 3.6 |
| **3** | 7.3, 5.3 | 3.8, 3.4 |
| 7 | 6.2, 4.1 | 3.7, 1.7 |

These runs are noisy. 7 probably loads faster, but lets seven equal segments accumulate. 3 is used
during bulk loads, and 1/16 afterwards. The aim of 2 µs a row is missed: the best runs with 3 took
2.2 µs in batches of 5,000 and 3.9 µs in batches of 100. Each merge builds the kd-tree and compresses
the payloads again.

## Memory

| Choice | Effect |
|---|---|
| 4-bit codes instead of a transposed float32 copy | 227 to 172 resident bytes a row. |
| Payloads as differences from a template per publisher | About 40 bytes with the offset, instead of about 110. |
| zstd pages of payloads | Reasoned only. 20 hits would decompress 20 pages. |
| A table-wide dictionary of publishers | Reasoned only. It is mutable state shared with worker threads, and saves nothing on sources. |
| One anonymous mapping per large segment | A freed segment returns to the operating system at once, and can use huge pages. |
| A one-byte hash of each source | With inlined record access, a scan for one source fell from 8.1 ms to 0.5 ms. |
| A 32-bit hash of each row | A range's checksum is their sum: 0.06 ms. |

Merging the largest segment holds two copies of the table for a fraction of a second. Segments
partitioned by key would avoid that, but a search would visit several trees; this was not built.
