# Bulk loads on 1,000 peers

## Problem

100 peers accepted 170,000 rows a second, but only 29,000 with rebalancing. The first load on 1,000
peers ran at 5,000. After a load, a peer used 80 to 100 MiB for a 20 MiB table.

## Roofline

Each row has 10 replicas. At 250,000 rows a second, 32 cores allow 128 µs per row.

| Work, with warm caches | µs per row |
|---|---|
| The client's JSON | 2.9 |
| The entry peer: JSON 2.4, validation and keys 2.3, sorting 0.5 | 5.2 |
| Inserts and compactions, 3 per replica | 30 |
| Log appends, 1.1 per replica in 1 MiB appends | 11 |

That allows 650,000 rows a second, and shows that a binary request body could save at most 5 µs; it
was not built. But a batch of 10,000 rows is a 100-row entry on each of 1,000 processes, with its
wake-ups, cold caches and fsync. The measured cost is 310 µs per row, with rebalancing and link
warming. Apart from handshakes the profile is flat: threads for the disk and compactions 21%, the
event loop's own code 11%, applying entries 9%, gossip 8%, and HTTP 2%. Coming nearer needs fewer,
larger entries, and so a client that sorts its rows by range. That was not built either.

## 1,000 peers

One run each, in random order, on 32 cores of which other work took 4 to 15. The rows are cumulative.

| Version | Rows in flight | Result |
|---|---|---|
| Faster timers, 4 stages in flight, senders that keep their entry peer, batches held during a copy | 40,000 | 0.35M rows after 59 s. Handshakes took about half of the CPU: 150,000 links. |
| One warm link per range on the own host, none while groups form; batched entries | 80,000 | 1.8M and 2.6M rows after 58 s, largest range under 1.7 times the mean |
| Batches held only above 65,536 uncopied rows; joiners prefer a range that needs several splits | 160,000 | 46,000/s, but still 3.6 times the mean after 144 s, and 5M rows handed over |
| Held above 8,192 rows (not kept) | 160,000 | 44,000/s, 6 times the mean after 58 s |
| Intermediate splits copy to 5 voters only | 160,000 | No gain visible, on a host with 18% stolen time |
| An oversized range limits its growth | 160,000 | **62,000/s** for 12.5M rows; 0.8M rows handed over |
| Compressed log entries; the limit applies from 4 times the mean | 160,000 | **76,000/s and 86,000/s**; 5.1M and 0.8M rows handed over |

The hot range's leader waited for a core 80% of the time: a fair scheduler gives it no more than any
of the 999 other processes that the load keeps busy. Holding writes during a copy does not help,
because between two splits the load runs at full speed for 3 to 4 s. Only slowing the load during
the whole series of splits does. In the run at 76,000/s, the hot range grew at full speed for its first
25 s all the same. The cause was not found; the limit applies only while the plan contains a split.

Sorted by topic, the load reached 51,000/s, counting 13 s in which the generator sorted. It handed
over 21.6M rows, because every topic unbalances the ring again.

## Each change by itself

120 peers in groups of 10, 1.5M rows, one run on each of three 8-core virtual machines. Rates include
rebalancing, in thousands of rows a second. Runs of one version on one machine differ by up to 15%,
so most of these differences are noise.

| Version | Random order | Sorted | PSS, MiB |
|---|---|---|---|
| Before | 28, 25, 22 | 28, 28, 24 | 81-90 |
| After, without the growth limit and compression | 30, 43, 34; 28, 48, 29 | 34, 27, 26 | 53-57 |
| ... with 1 stage in flight instead of 4 | 30, 35, 28 | | |
| ... without the joiners' preference | 31, 31, 30 | 29, 30, 33 | |
| ... without deferred snapshots | 30, 45, 43 | 36, 31, 34 | |
| ... without releasing free memory | 40, 38, 37 | | 66-75 |
| ... with allocator thresholds of 8 MiB instead of 1 | 29, 38, 28 | 33, 37, 42 | 54-57 |
| ... acting at twice the mean during the load | | 33, 26; one ended at 1.57 | |

The higher allocator thresholds were kept: in the sorted runs, system time fell from 116-132 s to
80-96 s.

The cost of entries: 160 peers, 1M uniform rows, 100 rows per entry, the same machines.

| Version | CPU, s | Written to disk, GB |
|---|---|---|
| No batching | 314, 214, 221 | 6.3, 5.8, 5.3 |
| Batching for 80 ms | 201, 200, 232 | 6.1, 5.2, 5.7 |
| The same, without compression | 254, 215, 201 | 9.8, 8.7, 7.7 |
| Batching for 250 ms, as on 100 ranges | 186, 155, 159 | 5.0, 4.2, 4.6 |

On 200 peers and an idle 32-core machine, old and new alternately: 35, 31 and 29 thousand rows a
second before, and 64, 62 and 50 after; PSS 81-91 MiB before, 40-41 after. The new version also has
the cheaper replication of the same period.

## Wrong guesses

- **Deferring the snapshots of new learners until their range has split.** They copy rows that are
  about to leave, but deferring gained nothing on 120 peers, and the run at 86,000/s was without it.
  It was removed.
- **Holding every large batch until a handoff ends.** On a sorted load it cut the largest peer's
  growth from 678 to 283 MiB, but the rate from 28,600 to 22,200: the balancer kept up, and so
  moved 4.4M rows instead of 2.8M.
- **Merging segments of up to 1,024 rows on the event loop**, to save thread switches: 67 s of CPU
  against 57 s (one run).
- **250 peers on 8 cores as a scale model.** Links and gossip grow with peers times ranges, and the
  hot range starts at 10 times the mean instead of 40. Neither of the two largest problems showed.

## Memory

A closed replica is a reference cycle that holds its table, and glibc returns only the top of its
heap. A peer now collects garbage after it changes groups, and trims the heap periodically. Of the 57 MiB
that remain at 1,000 peers, 17 are what an empty forked peer uses. By arithmetic, 21 are the table, 6
are deduplication records, and about 6 are 220 links. During the loads, the mean never rose more than
7 MiB above its final value; the largest single peer grew by 350 MiB.

## Groups of 20

With 20 replicas, 250,000 rows a second on 32 cores allow 6.4 µs per row and replica. Rings of 40 and 100
peers with the same 250,000 rows per range and 200 rows per entry use 12 to 15, without rebalancing. That
limits 1,000 peers to about 120,000 rows a second. The rest of the gap to 75,000 was attributed to
[rebalancing](shift-flows.md).

| Work per row and replica | Times | Share of CPU (`perf`, 40 peers) |
|---|---|---|
| Event loop: Python, NumPy, TLS and sockets, entry peers and leaders included | 1 entry | 45% |
| Indexing when the buffer is flushed | 1 | 7% |
| Merging and building the kd-tree again | 2.2 during the load, 1 after it | 16%, and 6% in page faults |
| Compression | 1 for the log, 1 to 2 for checkpoints | 9% |
| SQLite, file writes and fsync | WAL, database and checkpoints: 540 bytes for a row of 127 | 16% |

Indexing, merging and compression alone take about 5 µs with warm caches. So the goal is out of reach while
every replica builds its own index; copying finished segments instead was only reasoned about.

| Attempt | Result |
|---|---|
| **zstd level -1 instead of 1** | Entries: 0.11 µs a row instead of 0.27, and 132 bytes instead of 127. Snapshots: 0.18 instead of 0.34, and 122 instead of 112. One ring: 234 µs a row against 239. |
| **Batching for 250 ms at 1,000 peers** | The period was per range, so groups of 20 had halved it. One ring each, side by side: 239 µs a row at 125 ms, 229 at 250 and 231 at 500. Rings with longer periods got less of the shared cores. It is now per peer, which shortens it from 45 to 25 ms at 100 peers. |
| Fewer reference counts in the merge kernels, and a branch-free pass over the Bloom filter | Up to 40% faster in one merge, but 3.2 µs against 3.1 for a whole load. Reverted. |
| A faster `build_batch` | Not tried: it runs once per row, and takes about 3% of the CPU. |

All changes together, on 5 cores, with `topics` in random order. The newer commit also has the other work of
the same period. Nothing was measured on 1,000 processes.

| | `17dadd3` | After |
|---|---|---|
| **100 peers in groups of 5, 1.25M rows, alternately** | | |
| With rebalancing, 1,000 rows/s | 23.9, 18.3, 21.1 | 28.5, 25.4, 30.0 |
| Until the last acknowledgement, 1,000 rows/s | 39.4, 28.7, 34.9 | 40.1, 36.2, 47.2 |
| Settling, s | 21, 25, 23 | 13, 15, 15 |
| Largest range / mean | 1.19, 1.16, 1.18 | 1.19, 1.18, 1.18 |
| Mean PSS, MiB | 39.1, 40.3, 39.8 | 39.2, 40.1, 39.3 |
| Highest peak RSS of a peer, MiB | 272, 527, 400 | 301, 546, 295 |
| **40 peers in groups of 20, 500,000 rows, 200 per entry, side by side** | | |
| CPU of all peers, µs per row | 257, 232, 220 | 229, 211, 214 |
| Written to disk, bytes per row and replica | 542, 549, 529 | 555, 565, 561 |
| Mean PSS, MiB | 74.1, 74.6, 74.4 | 74.4, 74.5, 74.8 |
| Mean peak RSS, MiB | 211, 213, 212 | 212, 212, 211 |

## Why segments are not built once and shipped

With warm caches, a member's whole state machine takes 2.1 µs for a row of a load: decoding, deduplication, indexing and
every merge. In a real group of 20, a row costs each member 9 to 12 µs. A follower's profile is flat: about a quarter
applies entries, a quarter is the log and checkpoints, a tenth is merges, and the rest is TLS, HTTP and the event loop.
Shipping segments could thus save a third at most, would send every row at least twice, and would make the in-memory layout part of
the protocol. It was not built. At 10 µs, 32 cores load 160,000 rows a second into groups of 20. A rate of 400,000 would
allow 4 µs, which needs smaller groups during the load.

| Change | Before | After |
|---|--:|--:|
| The write buffer grows to 2 MiB while nobody searches: µs a row, warm | 2.17, 2.19 | 1.86, 1.73 |
| A restore builds one segment from each ascending run: µs a row, warm, in separate runs | 1.2 | 0.7 to 1.0 |
| Segments under 1 MiB use the heap, and so cause no page faults | | Not measured by itself |

`benchmarks/group_costs.py`, with both versions running at once on an oversubscribed machine:

| Per member, 250,000 rows | 0.3.0 | 0.4 |
|---|---|---|
| Load, µs a row | 11.8, 10.7, 9.8 | 11.8, 11.1, 9.8 |
| Restart, s of CPU | 0.72, 0.70, 0.66 | 0.81, 0.88, 0.70 |
| Join, s of CPU | 0.85, 1.32, 0.80 | 0.70, 0.77, 0.66 |

The gains only pay for 0.4's digests and smaller steps. **A restart did not get cheaper.** We had expected the faster
restore to carry over, but a third of a restart's CPU is system time, probably page faults. Checkpoints are now staggered, so some members replay a
longer log, and merge it afterwards. At 0.7 s, 1,000 members need 22 s of 32 cores; the rest of the 77 s that 0.3.0 took is not
in this path.
