# Sealed rows, and the cost of a loaded row

## Problem

With segment files, a bulk load of realistic rows took as much CPU as in 0.5.0, where 0.3 of that was required with 5 copies and 0.2 with 20. Each member decompressed an entry,
hashed each payload three times, compressed it again at some merge, and copied it 5 to 6 times. On real hosts, a copy of 540 bytes caused 3.3 to 5 KB of disk writes.

Unless stated, figures are µs of CPU a row, from single runs on 4 cores of a shared Xeon virtual machine at a load average of 15 to 30. The same code varied by 25% between runs.

## The floor

| Work, with warm caches | Times | µs |
|---|---|--:|
| Parse 1.2 KB of JSON, encode the payload, and compute the key | 1 | 8 |
| Compress the payload, and hash it | 1 | 7 |
| Encrypt, send, receive and log 520 bytes | Each copy | 3 |
| Deduplicate, and build a searchable segment | Each copy | 2 |
| Write it, and merge it once into key order | Each copy | 2 |

By these estimates, 5 copies take 50 and 20 take 155. The requirements are about 66 and 150 on this machine. So 20 copies cannot meet theirs while every member follows the log.

## Compressing once

| Option | Outcome |
|---|---|
| Ship a sealed segment as a file, which an entry names | Reasoned. A large ring's load gives a range 55 rows a request, which is no segment. It would also change what an acknowledgement waits for. |
| Keep payloads in append-only files, apart from the keys | Reasoned. Merges would copy no payload, but exports, shifts and index builds would read at random, and the files would need their own garbage collection. |
| Members install another member's merged files | Reasoned. A transfer costs about 3, and a merge that copies frames about 1.5. |
| Seal at the entry peer | Reasoned. It would relieve the leader, but every peer would need every range's dictionary. |
| **The leader replaces each long payload by its frame and its hashes, inside the batch** | Chosen. No commit rule changes, and the code that slices, buffers and checks batches is the same. |

The dictionary is replicated state, and a log command changes it. While that command is unapplied, the leader seals nothing, so a sealed row always uses the dictionary at its position.
A sealed payload starts with the stub that an applied deletion already used, so the checks of pending writes needed no change. A shift's stages are sealed by the target's leader.

Members first tested the dictionary at each large merge. That was a third of the merges' time in a slow load, and could make them recompress what the leader had sealed. Now only the leader tests it.

## Each change by itself

| Change | Before | After |
|---|--:|--:|
| Sealing: 5 peers, 500,000 rows, against 0.5.0 | 219 | 137 |
| Entry peer: the check for repeated keys, in a kernel | 9.8 | 1.5 |
| Entry peer: the search for the items' separators, in a kernel | 5.8 | 1.5 |
| Entry peer: all decoding and encoding, with those two and `struct` instead of `numpy.asarray` | 28 | 12 |
| One member's state machine and merges, 500,000 rows: sealed digests read by a kernel, a key merge without reference counts, and checkpoints every 16 MiB instead of 8 (only in this test) | 8.3 | 6.5 |
| No landmarks are built during a load without queries | 8.5% of a load with a 20 ms round trip | Not measured again |

The check for repeated keys had a fast path for texts whose strings are all distinct, which no batch is.

One member's merges, with 1.25M realistic rows in writes of 55. The ratio is that at which small segments merge, and the overlays may reach that many full segments.

| Ratio; overlays | Merged copies of a row | Bytes written, without the log | µs | 250,000 tiny rows: copies |
|---|--:|--:|--:|--:|
| 3; 1 | 5.1 | 2,847 | 8.9 | 2.9 |
| 7; 1 | 4.3 | 2,677 | 9.0 | 2.0 |
| **7; 1.5** | 3.6 | 2,313 | 8.9 | 2.0 |
| 15; 1.5 | 3.5 | 2,396 | 9.0 | 2.0 |

The guess that CPU would fall with the copies was wrong, or lost in the noise: a merge of more sources costs more for each row. The gain is in disk writes. More overlays would save further
copies, but stay in memory and on disk until every partition has merged, so the peak would approach twice the table.

## Fewer checkpoints

A load of 1,000 peers on one disk left 7 to 20 cores waiting for it. A checkpoint every 8 MiB wrote each small segment just before its merge. Within 2 minutes of the last one, a checkpoint now waits for 32 MiB.

| Bytes that a voter writes for a row, log included | Before | After | Private MiB at the load's end |
|---|--:|--:|--:|
| 250,000 tiny rows, with the merge afterwards | 665 | 458 | 85 and 93 |
| 400,000 realistic rows, without it | 2,117 | 1,808 | 155 and 152 |

## Not built: learners that copy files after a load

A learner could skip the log of a load, and copy the files afterwards for about 3 µs a realistic row instead of 13. That is the only way found to the requirement for 20 copies, and would by
arithmetic halve a load of tiny rows. But a split takes its founders from the current learners, and an impaired learner is replaced. A first query would find 5 members, and the other 15 copies
would be paced beside the queries. Each learner would also hold two copies for a time.

## Result

`benchmarks/bulk_load.py` and `range_ceiling.py` ran side by side on separate cores of a quiet 32-core EPYC machine, with one disk. Three alternating runs each; median (range).

| | 0.5.0 | 91309028 | Ratio | Required |
|---|--:|--:|--:|--:|
| 5 copies of 500,000 realistic rows: µs a row | 237 (233 to 277) | 167 (165 to 173) | 0.70 | 0.3 |
| Of that, until the last acknowledgement, about | 221 | 108 | 0.49 | |
| 20 copies of 250,000: µs a row | 811 (805 to 982) | 564 (559 to 581) | 0.70 | 0.2 |
| Of that, until the last acknowledgement, about | 770 | 318 | 0.41 | |
| Tiny rows a second into one range, for 60 s | 29,700 (29,600 to 29,800) | 78,900 (73,300 to 79,700) | 2.7 | 5, over 5 minutes |

Both CPU requirements are missed. In the last row, 0.5.0 falls to 4,500 within 30 s, and its 5-minute figure is 13,200. The new code was not run for 5 minutes.

Most of the CPU after a load builds field indexes, on every member, even if no filter has been used. On the shared machine that took 15 µs a realistic row, which is as much as the member's load.
