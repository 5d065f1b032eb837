# What a member pays for a row

## Problem

Each row is applied, logged, merged and stored by 20 members. On 1,000 peers at harvest load, the saturated seconds were those in which all peers merged. The peers held 89 GB of
125, wrote up to 450 MB/s to their one disk, and read 150 MB/s from it. Most members then became *standby*: they serve no reads, and get about 190 entries at once.

**Method.** `benchmarks/member_harvest.py` runs one member's real state machine, merges, log file and checkpoints in virtual time, with evicted caches. The member loads 250,000 tiny rows,
and then takes 100 changed realistic rows and 10 single writes a second, in 23 entries. All figures are from 4 cores of a shared 32-core EPYC machine, where the same code varied by 20% between runs.
Versions that are compared ran side by side.

## What grows, and what does not

Nothing in a member grows. In 20 minutes of 0.6.0, segments (2 to 7), dead rows (under 4,000), records (21,400 rows), search time and memory were level, and no full garbage collection ran.
The ring suffered from events that all members have together, because they have the same log and the groups have the same rates:

| When | What each of 1,000 members did |
|---|---|
| Up to 16 s after the load | It merged its whole table: 0.4 to 0.6 s, and a second copy of 40 MiB. The replaced files made a checkpoint due at once, which wrote 42 MiB. |
| About 4 minutes into the harvest | Its long payloads reached 16 MiB, so it got a dictionary, and compressed them all in one merge. |
| Between two heap trims | It kept 10 to 30 MiB of freed blocks. The page cache had only what the peers left. |
| Always | It scrubbed 8 MiB a minute, past the page cache: 140 MB/s for the ring. |

That the first two explain the growth of the misses from stage to stage is an inference from their timing. It was not isolated on 1,000 peers.

## The floor

A standby member must look up 130 keys in each segment, index 100 rows, and copy and write 57 KB about three times. With 3 µs of Python for each entry, that is an estimated 400 µs a second.

## Each change

| Change | Before | After | Cost |
|---|--:|--:|---|
| A standby member keeps the merge policy of a load: merges in the load and after it, µs a row | 2.2 | 0.6 | It has 3 large segments, and no field index. |
| The same, with the next row: merges in the harvest, µs a second | 650 | 160 | Lookups visit up to 13 segments. |
| Rows are sealed from 2 MiB: decoding in the first 4 minutes, µs a second, while sealed commands were not compressed | 350 | 180 | A leader takes 500 µs for 13 rows instead of 130. Small tables now decompress their hits. |
| A run of writes is applied in one step: applying, with flushes, µs a second | 1,140 | 670 | One run each, not side by side. Beside 0.6.0, which has fewer segments to visit: 980 and 750. |
| Blocks of over 1 MiB have their own mappings: mean MiB in the load; in the harvest | 53; 59 | 43; 56 | 0.3 µs a loaded row, in page faults |
| A merge that frees no space makes no checkpoint due | All write within 16 s | At their next checkpoints | A restart before then merges again. |
| A scrub reads 2 MiB a minute: MB/s of 1,000 peers, by arithmetic | 140 | 35 | A pass over 50 MB takes 25 minutes instead of 6. |
| A thread keeps its decompressor: µs for a sealed entry | 22 | 6 | |
| A standby member keeps no replaced logs | Up to 1/8 of the range | None | Not measured |

The merge policy, the earlier sealing and the checkpoint rule were measured together.

**One step for a run.** No segment has a live key of the buffer, so the segments and the buffer can each process all changes in order, by themselves. [Merged entries](merged-entries.md) had rejected this,
because each write's eviction changes the next one's checks. That is true only for a request that is no later than an earlier write's eviction time, or than an evicted span, and a run ends before one.
The evictions then run last, each with the counts that it would have seen. A property test compares runs with single steps, and fails for each of six mutations of these rules.
Once, 400 of its logs also gave the same rows, records and evicted spans as release 0.6.0.

**A new reader earns its merge.** The unmerged table costs a search about 20 µs, and the merge 0.4 s, so it pays after 20,000 searches. The first version merged within 16 s of a promotion.
A crowd promotes every standby member, and would then have caused 300 s of CPU and 30 GB of writes when the ring could least afford them.

## Result

A standby member, for 20 minutes, before the next section's change. Release 0.6.0 gets the same deliveries. Median (range) of 3 runs.

| | 0.6.0 | Now |
|---|--:|--:|
| Harvest, µs a second | 2,180 (2,140 to 2,470) | 1,430 (1,390 to 1,660) |
| Load with its merges and checkpoints, µs a row | 4.8 (4.6 to 5.0) | 3.6 (3.5 to 3.6) |
| Memory in the harvest, MiB: mean; highest sample | 62; 79 | 54; 61 |
| Written in the harvest, KiB a second | 146 | 126 |
| Longest step in the harvest, ms | 4.7 (4.1 to 5.9) | 5.2 (5.0 to 6.1) |

A reader that applies each entry by itself gains little: 4,600 µs a second for decoding and applying, against 5,050, and 9 MiB of memory (2 runs).
In a real group, a voter spends 1,500 µs a second on applying and 1,400 on decoding, but about 8,000 on its 13 synced appends. One run of `bulk_load.py` with 20 peers and tiny rows, before
members became standby, took 159 µs a row against 146, and a voter wrote 261 bytes a row instead of 563.

A standby member is still at 3.5 times the floor. Half of it is Python for each entry, in about 25 functions of which none has a tenth.

## Fewer checkpoints on standby

With the changes above, a load of 1,000 peers was bound by their disk: 102,000 rows a second, with 16 cores in iowait. Each member wrote 76 MB for a table of 42: the log, the segments,
records that were evicted two minutes later, and small segments that were then merged. MiB that a standby member writes, as means over 6 or 8 seeds of the schedule:

| Schedule | In the load | In the harvest | Mean memory in the harvest |
|---|--:|--:|--:|
| That of a reader | 77 | 113 in 15 minutes | 59 |
| The higher threshold lasts for 8 minutes, from when the log reaches the lower one | 70 | 83 in 15 minutes; 67 in 12 | 60 to 62 |
| **It is also 64 MiB instead of 32** | 34 | 83 in 12 minutes | 59 |

Most of the last row's gain in the load is deferred, and spread over 9 minutes. The price is the restart of a standby member, which replays up to 96 MiB and holds them in memory meanwhile.
So that threshold is at most 1.5 times the range. With 100,000 sources instead of 10,000, the second row saved 16% of the harvest's bytes, and took 5 MiB more memory.

The log is the other copy, of 33 MB. A standby member could store only checkpoints, but its synced index also drives flow control, the trimming of its log, its watermark and recovery elections. That was not built.

## Not adopted

| Option | Outcome |
|---|---|
| A buffer of 2 MiB on a standby member | 3% less CPU, but flushes of 10 ms on a loop that also coordinates queries |
| Small segments of a reader merge at ratios of 1/2, 1/4 or 1/10 | The searches saved what the merges added, within the noise, with 10,000 and with 100,000 sources. |
| `O_DIRECT`, `RWF_DSYNC` or 256 KiB of padding for the log | An append took 92 to 132 µs of CPU with each, on ext4 without a journal. |
| NumPy for `split_keys`, and integers for the payloads' digests | 0.13 µs a loaded row together, and slower for one row |
| One compressor for all of a leader's seals | 85 µs of 500, for 7 batches a second |
| No search structure on a standby member | Reasoned. It is 0.2 µs a row at each build, and the first search would wait for it. |

## Wrong guesses

- **That sealed rows are no larger than compressed entries.** They were for the benchmark's text. With hexadecimal metadata they were 28% larger, and a test of full links failed. Sealed commands are now compressed too.
- **That batching the kernel calls was the main gain.** The lookups cost the same: they are cache misses. The gain is in the evictions and the calls that are gone.
