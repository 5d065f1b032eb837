# Fewer appends: batching, compression and standby members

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

| Change | Load | Without | With |
|---|---|--:|--:|
| Bulk rows are held for 1 s beside queries | Re-harvest | 325 | 172 |
| Selected syncs also on slow disks, and fewer calls for each write | 10 single writes | 202 to 220 | 115 to 161 |

The second row is from separate runs, of a machine whose speed varied.

## Selected syncs never started on a slow disk

The selection needed 3 followers that had synced when an entry became durable. If fsyncs are slower than the learners' replies, the leader and 2 followers make it durable first. All 5 voters then
synced every write, and replied twice. The selection is now made at the next entry, and its timeout follows the usual commit time.

## Compressing once

Every member compressed each large entry for its own log, which was 9% of a learner's samples in a re-harvest. The leader now compresses the command, at zstd level 1, and members store what they receive.
That also doubles the rows that a slow link carries.

## Standby members: built, and not adopted

A learner with under 2 reads a second gets no lease, and receives routine entries with its heartbeats. A read on it polls the voters, and asks the leader for the entries. No safety rule changes, because a commit
waits for leases and not for members. `journal/patches/standby-members.patch` is the prototype.

A coordinator's two partners are in adjacent slots, so without new links, about 8 of 20 members can be standby. Both variants ran at the same time, with 120 searches a second on 12 members or on all 20.

| Load | All hold leases | 8 standby | All hold leases | 8 standby, which get 3% of the reads |
|---|--:|--:|--:|--:|
| 10 single writes | 115, 139 | 120, 111 | 161 | 156 |
| 25 single writes | 337 | 268 | 375 | 334 |
| 10 single writes and the re-harvest | 227, 205 | 251, 178 | 248 | 239 |

So it saves up to 20% of unbatched writes, and 3 to 11% once hedges reach the standby members, as they do on a busy machine. The readers then serve 1.7 times the searches, which worsens the busiest peer under a
hot topic. And after a leader's crash, a standby member lacks the last entries, and can answer nothing until the election.

A longer hold saves more, and only when CPU is scarce: at 10 writes a second, 0.25 s leaves 2.9 appends. So the period now also follows the host's load. The loop's lag alone reacts only near saturation.
