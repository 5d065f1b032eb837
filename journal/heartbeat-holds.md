# Holds that end with the heartbeat

[Group commit](group-commit.md) has replaced these rules, except for the alignment of small shares.

## Problem

On 1,000 peers, harvest load took 25 cores, which saturates the machine: 0.8% of the queries missed, and the harvest reached 4,300 of 5,000 rows a second.
[Holds](write-batching.md) should have left one bulk append a second in each group. But a harvest without other load finished a registration and the deletion after it in a median of 0.77 s, which two holds of 1 s cannot do.

## The cause

A hold ended when its writers paused for 4 mean gaps. Every batch reaches every range, so all ranges see the same pauses, and end their holds together. All waiting batches then finish
together, and their deletions arrive as a burst. That lowers the mean gap, and causes the next early end. A benchmark of one group with Poisson arrivals shows none of this.

**Method.** A model in virtual time: 50 real `WriteBatcher` pairs, a heartbeat every 0.85 s, commits of 20 ms, the benchmark's 5 publishers and 500 single writes a second. One seed, 120 s.
Without the single writes, the old rules gave a batch 0.56 s, near the 0.77 s of the real ring.

| Each row adds to the last | Appends a second in a group | Separate heartbeats | Bulk bytes in 100 ms, p99 over mean | Median batch; single write, s |
|---|--:|--:|--:|--:|
| Before: small writes wait up to 0.3 s | 4.2 | 0.02 | 7.5 | 0.5; 0.13 |
| Up to 1 s on a saturated host | 3.0 | 0.27 | 8.7 | 0.6; 0.18 |
| A hold ends just before a heartbeat | 2.7 | 0 | 6.5 | 1.0; 0.20 |
| **No pause ends a hold of small shares** | 1.6 | 0 | 2.1 | 1.6; 0.33 |
| The harvest alone: before; now | 2.9; 1.3 | 0.26; 0 | 8.0; 2.0 | 0.6; 1.6 |

## Rules

No commit or lease rule changed.

| Rule | Reason |
|---|---|
| A hold ends 30 to 93 ms before its group's heartbeat | The append replaces the heartbeat, and each group has its own phase. The lead depends on the leader's id, so groups that once coincide drift apart. |
| Pauses, bytes and counts end no hold of shares under 32 rows before 1 ms for each peer | After a stall, the waiting batches also fill all holds at once. A range without queries is exempt, so a first load is unchanged. The price: a publisher that waits for such batches gets one round in 0.8 s. |
| From 50 to 80% host load, a small write's period grows exponentially to 50 ms for each member | A group of 20 then reaches the heartbeat interval, and a group of 5 waits less than before. |
| The next append carries the commit from one append a heartbeat | Before, that needed 2 a second, so a longer hold added a notification. |
| A reader's request for a committed entry is answered to its member alone | It woke all 19. |

Learning whether the writers wait for replies, by now and then ignoring a pause, would avoid the limit of 32 rows. It was only reasoned about.

## Result

`benchmarks/group_writes.py --rows 5000 10,6.7,15`, with the host's load fixed at 85%, on 4 shared cores. Three alternating runs; median (range). It includes the idle cost, the queries and the
heap's change below. A ring of 20 peers has no common pauses, so the second rule has no part in it.

| | Before | After |
|---|--:|--:|
| ms of CPU a second, all 20 members | 146 (146 to 152) | 135 (130 to 136) |
| A single write: median; p99, ms | 205; 392 | 356; 780 |

A comparison on 1,000 peers showed nothing, because its load far exceeded the machine. The ring had 24 cores and 1.5M rows, and met the whole harvest load seconds after its bulk load, with no earlier query.
In 3 runs of 35 s, 86 to 97% of the queries missed before the change, and 93 to 97% after it. Up to 24 leaders handed over, and no checked answer was wrong. Why neither recovered was not diagnosed.

## Other changes

| Change | Evidence |
|---|---|
| The heap is released every 10 s only after 16 MiB of growth, instead of 1 MiB | The faults after a release counted as growth. Releases had 4 to 5% of a learner's samples. They fell from 0.10 to 0.06 a second, and faults from 207 to 149, in one run each with different tables. |
| A batch is cut into messages at the boundaries of ranges | A request with two parts in a range makes members apply a [merged entry](merged-entries.md) request by request. That had 10% of the samples in a load of 200 ranges. The gain was not measured. |
| A backlog is released in steps of 1/8 of the window | One by one, single writes could stay in entries too small to compress. Three seeds on a full link committed 63, 63 and 116 rows a second, and afterwards 105 to 112. |

## What is left

A learner's CPU in that benchmark with 250,000 rows, in µs a second: applying 880, flushes 510, decoding 500 (280 of it decompression), the log 230, merges 110 to 470. Sealing rows from a
smaller table would remove the decompression, but add it to queries' hits: an estimated gain of 0.3 cores, not built.

On a leader that single writes saturate, checking the token and the row's id takes 11% of the samples, the other checks 7%, and HTTP for its own fifth of the clients 22%. No other step has over 6%.

In the run of 1,000 peers, the harvest waited for a few leaders of query-hot ranges, which slowed their bulk writes for about 25 s after 5 s of lag. That [pacing](write-congestion.md#queries-before-bulk-writes) is unchanged.
