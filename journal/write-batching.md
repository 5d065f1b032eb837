# Fewer appends: batching, compression and standby members

[Group commit](group-commit.md) has replaced the rules for holds.

## Problem

On 1,000 peers in groups of 20, a re-harvest of 5,000 rows a second took 16.4 cores, and 500 single writes a second took 8.4. A batch of 750
random rows puts 15 into each of 50 ranges, and each of those was an append that woke 20 members.

**Method.** `benchmarks/group_writes.py`: one group of 20 real peers gets 1/50 of that load, with Poisson arrivals: 6.7 batches of 15 realistic rows, or 10 single writes, a second. It shared 4 cores of a
saturated 32-core machine, on which one wake-up of an idle member takes 0.5 to 1 ms. Figures are ms of CPU a second over all members, above the same queries without writes.
0.5.0 took 325 to 360 for the re-harvest and 210 to 217 for the single writes, which scales to 17 and 10.5 cores.

## The floor

| For each group and second of the re-harvest | 0.5.0 | One append a second | Floor |
|---|--:|--:|--:|
| Messages in the group: appends, replies and notifications | 382 | 57 | 38 |
| Messages to and from the leader, with relays | 27 | 27 | 27 |
| fsyncs | 37 | 8 | 3 |
| Bytes sent by the leader, MB | 1.8 | about 1.0, compressed | 1.0 |
| Rows that members index, log and merge | 2,000 | 2,000 | 2,000 |

The counts are by arithmetic. After batching, the last row is most of the cost. A learner spent 1.4 ms a second applying entries, 0.8 on its log, 0.6 on flushes of the write buffer that searches
cause, 0.3 on merges and about 1 on TLS and framing.

## Holding writes without slowing a load

| Option | Outcome |
|---|---|
| A fixed period of 1 s | Reasoned. A loader with 4 batches of 1,000 rows in flight would get 4,000 rows a second. |
| A period in proportion to the request's rows | Reasoned. The small deletions of a re-harvest would end every hold early. |
| Only with several publishers | Reasoned. One large publisher would gain nothing, and 5 that wait for replies would be slowed. |
| **Hold while writes keep arriving** | Writers that wait for replies arrive in a burst and then fall silent, which ends the hold. The gap is measured from the last reply, so that a hold does not justify itself. |

In `test_write_batcher.py`, a lone writer is slowed by under 10%, and 4 or 64 such writers by under 60% of a 7 ms cycle, with a period of 1 s.

Holding bulk rows for 1 s beside queries, by itself, took the re-harvest from 325 to 172. A batch's median latency rose from 30 ms to 0.7 s.

## Result

Each pair ran at the same time. Separate runs are not comparable: the machine's speed varied by a factor of 2. Unless a row says otherwise, the period ignored the host's load, as it does on an idle host.

| Load on one group | 0.5.0 | Now | Note |
|---|--:|--:|---|
| Re-harvest | 314, 380, 355 | 156, 162, 98 | The last pair has the final code. The goal was 0.2 of 0.5.0. |
| Re-harvest and 10 single writes | 470, 474 | 255, 212 | |
| 10 single writes | 120 | 126 | A period of 20 ms, which holds none of them |
| 10 single writes | 152 | 136 | The period followed a host that was 55 to 60% busy |
| 25 single writes | 358 | 423 | A period of 20 ms |
| 10 single writes | 186 | 100 | 2.5 ms for each member. That holds few of them, so part of this is noise. |
| 25 single writes | 372, 342 | 217, 236 | 2.5 ms for each member. The median latency rose from 10 to 43 ms. |
| 100 single writes | 1,315 | 461 | The same period |
| 500 single writes | 2,314 | 1,628 | The same period |

So a single write that is not held costs what it did. All of the gain is from holding, and the period is now 2.5 ms for each member, and at least 20 ms.

**Unresolved.** At 500 writes a second through one peer, on starved cores, that peer's admission queue answered 429 to 1 to 4% of them in one session, and to 34 to 42% in another. In the latter, 0.5.0 refused
19 to 26%, with a median latency of 2.7 s against 0.3 s. In a third, there were 681 failures against none. A held write keeps its share of the entry peer's window until that expires, which may be the cause. But ending a hold at 20
writes changed nothing. Measure this on an idle machine.

| Other changes | Outcome |
|---|---|
| No link probes during a hold of 1 s | Kept. An estimated 0.45 cores at 1,000 peers; not measured. |
| The leader decodes a write once | Kept. Not measured by itself. |
| Appends of up to 16 KiB count as routine | Dropped: 452 against 457. |
| A hold ends at 20 writes, instead of 20 ms after the 24th | Dropped: 1,974 and 1,274 writes a second against 2,010 and 1,532, with 128 writers that wait for replies and 5 peers. |

## A hold must earn its latency

On 1,000 peers, the period of 2.5 ms for each member raised the write p99 from 12 to 61 ms, and saved little at 10 writes a second. A re-harvest without queries took 12.9 cores,
because only a range with queries held bulk writes for 1 s.

| Rule | Reason |
|---|---|
| A small write is held for 25 ms, if at least half a further write is expected in that time | A hold of T at rate λ leaves 1 / (1 + λT) of the appends. So it saves a third from 20 writes a second, and a group with 10 does not wait. A busy host still extends T to 0.25 s. |
| Only a gap of 1 s discards the estimate of the rate | A gap of two periods did. The estimate then came from the short gaps alone, which is why quiet groups held. |
| A hold needs a recent overlap of two writes | It replaces a backoff after each hold that nothing joined. At 25 writes a second half of the holds are such, and by arithmetic the backoff left a saving of 12%. |
| A hold is also tried for every 128th lone write, and when the period doubles | Evenly spaced writers never overlap. A simulator test found that. |
| Silence ends no hold while earlier writes are uncommitted | Writes that arrive in one loop iteration have gaps of zero, so at 2,000 a second the holds ended at once. Counting the silence from the last reply instead made 64 writers 1.7 times slower in the unit test. |
| A bulk write is held for 1 ms for each peer of the ring, up to 1 s | Each request wakes every peer. A fixed 1 s would halve a small ring's loader that has 4 batches in flight (reasoned). |

The writes of one hold also [share an entry](merged-entries.md).

## Against release 0.5.0

`benchmarks/group_writes.py` on 12 cores of a quiet machine, beside `range_ceiling.py 1` on 12 others; 3 alternating runs; median (range). One group of 20 had 120 queries a second, which
alone took 148 ms a second in 0.5.0. That is subtracted from both sides, because merges after the load disturbed the new code's own first stage (161 to 235).

| ms of CPU a second | 0.5.0 | Now | Ratio | Write p99, ms: 0.5.0; now |
|---|--:|--:|--:|--:|
| 10 single writes | 106 (87 to 130) | 97 (93 to 121) | 0.92 | 11; 9 |
| 25 single writes | 309 (251 to 313) | 217 (185 to 222) | 0.70 | 10; 35 |
| 500 single writes, through one peer, none refused | 3,906 (3,861 to 4,331) | 1,044 (1,015 to 1,116) | 0.27 | 18; 40 |
| 1/50 of the re-harvest | 280 (246 to 296) | 78 (72 to 100) | 0.28 | 22; 1,021 |

One range of 5 peers took 3,664 single writes a second (3,149 to 3,748) for 100 s, against 2,097, which includes a stop of 40 s. The leader's core is the limit, as it was for 0.5.0's
bursts of 3,500. Ending a hold at 24 writes gave 3,223 and 2,533 against 3,279 and 3,112.

On 1,000 peers, one run each, the re-harvest without queries fell from 12.9 to 5.8 cores above idle. 500 single writes a second, which a quiet host no longer holds, took 7.4 against 6.0.
After that run, a busy host's period rose from 0.25 to 0.4 s, two writes began to share an entry, and followers stopped applying at heartbeats that carry entries. Together that saved about 0.45 of 6.5 ms a
second on each member, in one run of 100 peers.

The refusals at one entry peer did not occur on idle cores. Its window admits 26 writes for 12 ms plus 8 loop lags, so it limits held writes only once that lag reaches 5 ms.

## Selected syncs never started on a slow disk

The selection needed 3 followers that had synced when an entry became durable. If fsyncs are slower than the learners' replies, the leader and 2 followers make it durable first. All 5 voters then
synced every write, and replied twice. The selection is now made at the next entry, and its timeout follows the usual commit time. On a fast disk that changes nothing, and its gain on a slow one was not isolated.

## Compressing once

Every member compressed each large entry for its own log, which was 9% of a learner's samples in a re-harvest. The leader now compresses the command, at zstd level 1, and members store what they receive.
That also doubles the rows that a slow link carries.

## Standby members: built, and not adopted

A learner with under 2 reads a second gets no lease, and receives routine entries with its heartbeats. A read on it polls the voters, and asks the leader for the entries. No safety rule changes, because a commit
waits for leases and not for members. A later design [replaced the prototype](standby-members.md).

A coordinator's two partners are in adjacent slots, so without new links, about 8 of 20 members can be standby. Both variants ran at the same time, with 120 searches a second on 12 members or on all 20.

| Load | All hold leases | 8 standby | All hold leases | 8 standby, which get 3% of the reads |
|---|--:|--:|--:|--:|
| 10 single writes | 115, 139 | 120, 111 | 161 | 156 |
| 25 single writes | 337 | 268 | 375 | 334 |
| 10 single writes and the re-harvest | 227, 205 | 251, 178 | 248 | 239 |

So it saves up to 20% of unbatched writes, and 3 to 11% once hedges reach the standby members, as they do on a busy machine. The readers then serve 1.7 times the searches, which worsens the busiest peer under a
hot topic. And after a leader's crash, a standby member lacks the last entries, and can answer nothing until the election.

A longer hold saves more, and only when CPU is scarce: at 10 writes a second, 0.25 s leaves 2.9 appends. So the period now also follows the host's load. The loop's lag alone reacts only near saturation.

## Bulk loads, before [sealed rows](sealed-rows.md)

A bulk load of realistic rows into 20 copies takes 865 µs a row, against 838 in 0.5.0. Of the 39 µs on each member, merges take 14, flushes 4 and checkpoints 2. Sealed batches would remove about 9, so
they cannot reach the goal of 0.2 while every member merges for itself. Updating no learner during a load, and letting each copy the files afterwards, would give an estimated 2.2 times the rate.

With 30 peers and 800,000 rows, one run each, a load took 45,201 rows a second against 44,917. With the settling afterwards, 5.1 s against 2.0, it was 35,050 against 40,358. The cause of the longer settling is unknown.
