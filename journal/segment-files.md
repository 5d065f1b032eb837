# Segment files, with payloads on disk

## Problem

A range lived in memory: 985 bytes for a row with 0.5 to 1 KiB of metadata, and twice that during a merge. A restart rebuilt it,
and a lookup by source scanned every row on the event loop. Real catalogs have hundreds of millions of rows of about 4 KiB.

All figures below are from one shared 32-core virtual machine at a load average of 25 to 45, with Python 3.11. They are
single runs unless stated, and thread CPU time where possible. *Realistic* and *tiny* are the row sizes of `topicring bench`.

## Decisions

### Which bytes stay in memory

| Option | Result |
|---|---|
| Map the files | Rejected without a run: page faults on the event loop, SIGBUS for a bad sector, and unverified bytes |
| A segment's payloads are resident if they are small in total | Rejected on paper: a few realistic rows would push 250,000 tiny ones to the disk |
| **Each row decides: up to 192 bytes are inline** | Tiny rows keep their path without a system call, at any table size, and in one segment with large rows |

The first plan chose by the length of the *compressed* record. A merge changes the templates, so a row would have changed sides
during it. By the payload's own length, a row never does.

A realistic row takes 163 bytes, and a tiny one 163 instead of 151: the source index, the publisher and the length. The goal
of 120 needs shorter keys or vectors, which are 112 of those bytes. Applying a deletion must compare the whole key without the disk,
so the curve index would have to be computed again from the vector. That fails for wide vectors, and was not built.

A segment without a file keeps the same cold region in memory. So writing the file changes one attribute, and the tests of small
tables run the same code as a large range.

### Checksums

One checksum for each payload would need a second kind for merges, which copy compressed frames unread, and would let zstd parse
damaged input. Fixed blocks of 4 KiB serve queries, merges and wide vectors (one vector a block), for 1 byte of memory a row.
Hashing is 0.4 of the 17 µs that a cached payload costs with cold processor caches.

### Compression

Without it a realistic row takes 1,049 bytes of disk, which misses the requirement of 1,000. One zstd frame for each payload:

| Level; dictionary | Bytes of 886, benchmark | Bytes of 708, package summaries | Compress; decompress, µs |
|---|--:|--:|---|
| **1; 32 KiB** | 369 | 308 | 5.4; 2.8 |
| 1; 112 KiB | 369 | 309 | 4.5; 2.3 |
| 3; 112 KiB | 349 | 294 | 5.8; 1.8 |
| -1; 32 KiB | 489 | 396 | 5.5; 2.1 |
| -3; 32 KiB | 555 | 458 | 4.3; 1.9 |

The guess was that the fast levels would halve the time. They save a third at best, and lose a third of the ratio.

Queries do pay. Twenty cached, compressed payloads add 150 to 190 µs to a search of 110 µs in a warm process, and 345 µs with
evicted caches. Of those 345, decompression is 78, the system calls 60, and the interpreter most of the rest. So segments under 32 MiB of
payloads, which is all that a range of the 1,000-peer benchmark has, are not compressed.

A dictionary for each segment would compress a row again at every merge, about 3 times in a load. Merges now copy frames, and train only
when a sample compresses 10% worse. `multi_compress_to_buffer` parses the dictionary at every call unless `precompute_compress` ran.

### Merges

| A merge covers | Peak memory in a table of 2M realistic rows |
|---|---|
| The whole table (0.5.0) | 1,926 bytes a row |
| One partition of up to 524,288 rows | About 290 |
| One of up to 327,680 | 243; 213 at 5M rows, or 1.30 times the idle size |

Smaller partitions cost searches little once the nearest branch of any segment goes first. With 500,000 `embedding` rows in 1, 2 and 4
segments, a search at home took 315, 329 and 351 µs with evicted caches; `topics` did not change. With the largest segment first,
4 partitions had cost 2.7 times as much as one. 327,680 keeps the 250,000-row ranges of the 1,000-peer benchmark in one partition.

The partitions are not recorded. They are the set of disjoint large segments with the most rows, so adopted files and streams
in key order need no special case. Choosing the largest segment first was wrong: a full overlay is larger than most partitions, and would
have had the whole table rewritten for it. Cutting an overfull cell at its median looped forever on paper, when the rest was too small to be a
partition. So the rows after a partition's last key now merge first, which also spares a load in key order its second copy.

A load of 2M realistic rows in random order costs more than before: 19.5 µs a row against 10.1, and tiny rows 4.5 against 2.4.
Compression is 5 of that, and the rest is 6.1 copies instead of 3.2, which a peak of 1.3 requires. 0.5.0 also paid 3.2 µs a row for every snapshot.

### A steady re-harvest

One member of the 1,000-peer benchmark holds 250,000 tiny rows, and takes 100 changed realistic rows and 40 searches a second.
Milliseconds of CPU a second, with the caches evicted before each call, and the search kernel of 0.5.0 in both:

| Batches of | | Upsert | Merge | Search, with its flushes | Sum | Copies of a row |
|---|---|--:|--:|--:|--:|--:|
| 15 rows | 0.5.0 | 0.37 | 2.19 | 5.95 | 8.5 | 13.4 |
| | New | 1.25 | 0.50 | 4.33 | 6.1 | 3.6 |
| 100 rows | 0.5.0 | 0.09 | 2.16 | 3.79 | 6.0 | 13.4 |
| | New | 0.67 | 0.58 | 3.64 | 4.9 | 3.4 |

Two changes did that. 0.5.0 judged a table idle by its row count, which a re-harvest does not change, and so merged at a ratio of 1/16; the written rows
now choose the policy. And a search flushed every buffered batch; it now does so only for a vector within its radius. Size ratios of 0.5 and 0.2
cost 0.7 and 0.9 ms of merges instead of 0.45, and their gain in searches was within the noise.

### Filters

The search kernel no longer reads payloads. A filter tests growing pages of the nearest rows, which reads the fewest. Milliseconds for
300,000 rows, without and with the field's index:

| Filter keeps | Tiny, 0.5.0 | Tiny, new | Realistic, 0.5.0 | Realistic, new |
|---|---|---|---|---|
| 50% | 0.34; 0.31 | 0.27; 0.29 | 0.83; 0.78 | 1.05; 1.00 |
| 10% | 0.29; 0.25 | 0.32; 0.35 | 4.1; 2.4 | 4.3; 1.9 |
| 1% | 0.34; 0.48 | 0.46; 0.48 | 18; 1.5 | 28; 0.7 |
| 0.1% | 2.8; 1.6 | 3.5; 1.8 | 98; 0.6 | 216; 1.2 |
| Nothing, with the build | 158; 0.03 | 143; 0.04 | 982; 0.03 | 1,896; 0.04 |

The tiny rows' last line was 377 at first: a page of 65,536 rows cost far more than the work that it reported, and was requested with little work left.
Skipping strings 32 bytes at a time took the parsing in an index build from 551 to 294 ms.

### Metadata of 16 KiB

Release 0.5.0 cannot decode a longer row, and rows move between ranges, so the limit rises when no group has such a peer. Two things
had been bounded only by the old limit. Nesting could have reached 8,000 levels, and failed every client's decoder, so it ends at 512.
One answer could have had 20 MB, so it ends at 8 MiB. The coordinator applies `fields`; replicas still send whole payloads.

## Result

[The first run of 5M rows on real peers](measurements-0.6.md#one-large-range) used a busy machine. Two requirements were missed there. The peak in a merge was 1.36 times the memory after the load,
against 1.3. The longest stall was 77 ms during merges, with 1 ms of the loop's own CPU, and 106 ms beside 500 writes a second, with 74 ms in their handlers.
The guess for the first was the GIL, which the loop releases 40 times for one top 20. But beside a merge, one process searched with a p99 of 2.7 ms on free cores,
and 5.7 ms on a single core, so three merging peers on 4 busy cores are the likelier cause.

With 2M rows on 3 peers, after [sealed rows](sealed-rows.md) and with field indexes, a row took 239 bytes, and 336 at the peak of the merges: 1.41 times. The longest stall there was 12 ms.
A lookup by source took 6.3 ms, and 1.0 of that was the client and HTTP. Part of it was a search of every buffered payload: with 600 buffered rows in a small table, a set of their source hashes
took a lookup from 3.8 to 2.2 ms. With that, a lookup in 1M rows took 4.9 ms, against the required 3. The rest was not isolated.

## What failed

- A filter that keeps 1 row in 5,000, on 630,000 rows with an evicted page cache and a re-harvest, was refused 45 times of 45. Release 0.5.0 answered all in about 0.4 s.
  The search timed out among its cold reads, before it had recorded its work, so no index was ever built. Now a cancelled search counts and makes one build due,
  a cache miss costs 11 times a hit, and a merge builds the indexes that were in use. Together: the first 3 of 45 are refused, and the median is 30 ms.
  Each timed-out search had also kept its view, and so replaced segments, in a reference cycle through its traceback: 470 MB instead of 209.
- A catch-up stalled the loop for 880 ms. The cause was older: every applied write copied the dictionary of unacknowledged writes.
- The warm-up built a field index on one row, which took no sample, so the sampling kernel compiled during the first selective filter.
- An applied deletion that is not yet on 3 disks must delay the reads that its rows would have matched. That read their payloads inside the apply.
  It now keeps stubs with the publisher and the source's hash.
