# A single-row write above the log

## Problem

At peak load every member of a group applies 5 writes a second, each of one row, and always with cold
caches. The code was written for batches: about a dozen NumPy arrays and a kd-tree segment for each
row. [The log's share](write-cost.md) is a separate topic. All figures are from an 8-core AMD EPYC
virtual machine unless stated.

## Roofline

A member must decode one message, look up one Bloom filter word per segment, and insert into two
dicts. That is a few dozen cache misses, or about 10 µs. The rest is the interpreter: a cold Python
function costs 2 to 4 µs, so the aim was 50 µs. The result is about 100 µs in some 20 functions.
Merging those functions was estimated to save 15 µs, and was not worth the loss of structure.

## Result

Two exchanges of 40 peers in groups of 10, with 125,000 rows per peer, ran on the same two cores at
the same time. Each got 20 writes and 120 queries a second for 55 s. Wrappers recorded the thread's CPU
time in each function; two nested ones add an estimated 10 µs to the row for applying. One run; an
earlier run gave the first column within 7%, except for the compactions.

| Mean µs | Before | After |
|---|---|---|
| Member: decode the entry | 49 | 30 |
| Member: apply it | 232 | 78 |
| ... of which an upsert / a deletion | 272 / 70 | 23 / 28 |
| ... of which the deduplication record | 32 | 16 |
| Member: compactions, their checks and flushes, per write | 26 | 31 |
| Entry peer: a registration / a deletion, sending included | 797 / 547 | 481 / 332 |
| Entry peer: the token | 15 | 15 |

The token cache does hit. A miss takes 0.9 ms; a peer's first one took 3 ms or more, and is now made at startup.
The benchmark's freshness checks query rows that were just written, and so cause more flushes than
other queries would.

`python benchmarks/member_write.py` isolates a member, with colder caches than a real peer has.
Median µs, old and new alternately:

| | Before | After |
|---|---|---|
| Decode a registration | 131, 130, 118 | 75, 62, 72 |
| Apply a registration | 369, 387, 368 | 127, 102, 111 |
| Decode a deletion | 62, 63, 56 | 38, 31, 34 |
| Apply the deletion of an old row | 210, 228, 207 | 126, 104, 117 |
| A search between the writes | 308, 319, 290 | 329, 259, 280 |

## Changes

- **A batch's columns are bytes**, and become arrays only on request. Kernels on this path take and
  return bytes, and skip numba's dispatch. This alone explains the rows for decoding and for deletions.
- **A write buffer.** It had been [rejected](table-segments.md) for two reasons, and both were wrong.
  The upsert was timed in a loop, where it is five times faster than in a peer. And no read needs a
  second implementation: it flushes the buffer first. A search does so only if a buffered vector is
  within its final radius.
- **The entry peer sorts keys as a list of bytes**, for any row count, and joins them in the loop that
  computes the digests. That made `build_batch` slower for large batches: 3.2, 3.5 and 2.0 µs a row,
  against 2.3, 2.4 and 2.1. `encode_vectors`, which now copies its input and output, takes 0.29 µs
  a row instead of 0.17 on 500,000 rows.
- **A relay forwards the request unchecked**, without a task. Not measured by itself.
- **Up to 8 writes a minute are relayed** before a link to the leader is opened. The runs above opened
  22 links instead of 44. With 1,000 peers, the old rule made about 1.2% of the writes open one, by
  arithmetic.

## Not adopted

| Option | Outcome |
|---|---|
| Deleting a replaced row only at the flush | Reasoned only. It saves one kernel call of about 15 µs, but searches and counts would see replaced rows. |
| Evicting deduplication records 64 at a time | Reasoned only. Members replay the log from different snapshots after an upgrade, and could then disagree on which requests have expired. |
| Passing a struct instead of a typed list to the deletion kernel | Kept, but no gain was measurable. |
| Filling the holes of the fork server's heap, so that a peer's objects share fewer pages | 576, 593 and 553 ms of CPU a second, against 585, 559 and 570. It saves 1 to 2 MiB a peer. |
| The interpreter's code in huge pages | 605, 589 and 536 in the same run. So TLB misses are probably not what makes a wake-up slow. |

## Bulk loads

On 100 ranges, a batch of 10,000 rows reaches each member as 100 rows. The buffer now collects such
batches up to 512 KiB. A table of 125,000 rows then needs 13 compactions in a worker thread instead
of 69. Thousands of rows a second into 100 peers, with 1M `uniform` rows and `--batch-size 1000`,
without the time for rebalancing, alternately:

| Version | Rate |
|---|---|
| Before | 46, 36, 33 |
| The changes above, and the transport and log changes of the same period | 36, 36, 35 |
| ... and buffered batches | 45, 42, 41 |

A second series compared the first version with the final one, which also has the memory changes
below and further work on the log: 40, 42 and 41 against 48, 56 and 54. In 5 of all 15 runs the ring
rebalanced after the load, and the rate including that was 24 to 36.

## Memory

With 250,000 rows each, 140 peers had a mean PSS of 70 MiB: about 43 for the table, 20 for pages
copied from the fork server, and 5 of other heap. Each had under 60 open files, whereas one of 1,000
peers has about 200 links.

Mean PSS of 40 peers with 250,000 rows each, in MiB; one run of each, at the same time:

| | Before | After |
|---|---|---|
| With the load's deduplication records, which are kept for 120 s | 84 | 77 |
| After their eviction | 70 | 62 |

A run of the new version on 140 peers showed 76 MiB, about two minutes after its load. Either the
records were still there, or the heap had not been trimmed since: a heap that did not grow was then
trimmed only every 120 s. That period is now 60 s.

| Change | Gain |
|---|---|
| A payload also shares an infix with its template | 172 to 149 bytes a row. It helps sources that vary in two parts, as the benchmark's do, and costs others 2 bytes. Upserts of 5,000 rows went from 2.5, 2.4 and 2.4 µs a row to 2.6, 2.8 and 2.9. |
| The fork server imports `_strptime` and `encodings.idna` | 1.5 MiB of copied pages |
| Kernels are bound once, before the fork | 0.8 MiB of copied pages |
| One token is verified before the fork | 2.9 MiB of copied pages; not included in the table above |
| Parsing a `serve` command line before the fork | 0.5 MiB; not kept |

Copied pages and token misses were measured on a busy 32-core machine. The other copied pages are
spread over the whole start of a peer: no function stood out in a count of
page faults. A key's 32-byte curve index could be recomputed from its vector. That was only reasoned
about, because every hit, lookup and merge would pay for it.
