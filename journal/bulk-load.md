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
