# Standby members: writes in batches

## Problem

On 1,000 peers, groups of 5 passed the harvest load and groups of 20 failed it. Each of the other 15 members woke for every append, because it held a
lease. [An earlier prototype](write-batching.md#standby-members-built-and-not-adopted) let each learner decide by its own reads, and so could idle only 8.
Now the leader [names the readers](readers.md), and the log treats the others as [standby](../src/topicring/raft/README.md#standby-members).

All figures are from 3 or 4 cores of a shared 32-core machine, where the same code varied by 25%.

## The floor

A standby member must receive, log and apply each row once. It needs no wake-up for a write, so the floor of a single write is that of a group of 5, plus
15 table updates in a batch.

## Design

| Decision | Reason |
|---|---|
| The commit rule still checks every member's lease. A member is deferred only once its last lease has expired. | No safety rule changes, so no model in `formal/` does. The fuzzer finds a stale lease in its first seeds if the leader forgets that lease at once. |
| The heartbeat and the batch are one message | One timer. A member that owes a reply or a sync gets every heartbeat, so silence and slow disks are judged by the existing rules. |
| A member that owes nothing counts as heard | No user of `silence` had to change. Its clock reading is dropped instead: 15 old readings would lower the median, and so every lease deadline. |
| A read ends the deferral until 2 s after the last one | A poll can see entries after those that one fetch has brought. Without a stream, that read would wait for the next batch. |
| Its grants are longer, and are no leases | Readiness, liveness probes and fence checks keep their one definition. |
| The set lasts one term | A new leader assumes a lease for every member anyway. |

## Results

`benchmarks/group_writes.py`, in ms of CPU a second, idle cost included, without queries. Three windows of 12 s; median (range).

| One group of 20, switched on and off in turn | All hold leases | 15 standby |
|---|--:|--:|
| 10 single writes a second: all members | 158 (155 to 203) | 113 (112 to 133) |
| A learner | 4.6 (4.5 to 5.9) | 1.9 (1.7 to 2.3) |
| With the re-harvest: all members | 302 (294 to 308) | 245 (226 to 258) |
| A learner | 8.8 (8.0 to 9.0) | 3.4 (3.2 to 4.7) |

| Side by side, on later code | 6 members | 20 members |
|---|--:|--:|
| 10 single writes a second | 76 (75 to 81) | 96 (94 to 106) |
| With the re-harvest | 157 (154 to 161) | 205 (194 to 213) |

So 20 members cost 1.3 times as much as 6, where they had cost about twice as much. Two guesses were wrong. The leader saves only 10%: its 15 further
messages were warm. And with the re-harvest each voter spent 16% more, probably because the other members had kept the code in the shared caches.

Release 0.6.0 took 79 and 152 in one run, against 93 and 237. That compares two policies: it held single writes for a median of 200 ms on this busy host, and
the new code answered in 6 ms.

## Prices

| | 0.6.0 | Now |
|---|---|---|
| All 5 voters and all other readers are lost at once, and `recover` uses a learner | No acknowledged write is lost | Those of up to 5 s are. An independent tester's script shows it. |
| A learner that is cut off stays ready for | 3.5 s | Up to 7.5 s |
| Its leader notices a crashed learner | After 2.5 s | Up to 4.85 s later. No write waits for it. |

## What failed

- **Judging a batch like an append.** On a full link each batch was late. The members lost their grants, and their urgent requests tripled the messages to the
  voters. A deferred member now has one interval more, and gets a lease again only once it has its backlog.
- **Dropping the limit of half a send window,** because it changed no goodput. It is what keeps members ready on a full link: without it they were 6 to 7 s behind, and
  each grant had expired when its index arrived. `test_member_catches_up_during_the_overload` found that.
- **Never pausing writes for a standby member.** One that returns during an overload gets an equal share of the link, and stays behind. It now counts until it has once had all its entries.
- **An interval of 8 s.** A standby member took 2.2 (1.6 to 2.8) against 2.5 (1.8 to 2.6), which is noise. Each price above would grow by 4 s, and a grant would outlast the 15 s of the fence check.

## Not built: copying files after a bulk load

`benchmarks/bulk_load.py` on 20 peers, with batches of 200 rows that enter at the voters. For the last two rows, the 15 learners were paused during the load. Single runs, in µs of CPU a row, merges included.

| Learners | 250,000 tiny rows: all; a learner | 80,000 realistic rows |
|---|--:|--:|
| Hold leases | 172; 6.5 | |
| Are standby | 119 and 132; 3.5 and 4.0 | 334; 9.8 |
| Catch up afterwards, as the leader chooses | 122; 3.8 | |
| Copy files afterwards | 101; 1.2 | 220; 0.9 |

The runs did not check that each copy had ended, so the last row is a bound: 1.2 to 1.5 times, and 1.5 to 2 until the last acknowledgement. It was not built:

- A copy costs in proportion to the range, and the log to the load. The leader cannot know in advance which is larger. A range's share of a large ring's load is only about 0.3 MB/s.
- Three quarters of the peers would be unready during the load, and could neither found a split nor replace a voter.
- The load of 1,000 peers on one machine waits for its disk, and 47 of its 75 GB are the copies themselves.

## What is left

Timed in place with wrappers, in ms for one single write at 10 a second, idle cost included:

| Leader: 3.3 | | A voter that syncs: about 1.3 | |
|---|--:|---|--:|
| TLS, framing and system calls | 0.8 | TLS, framing and system calls | 0.2 |
| Raft's core and driver | 0.8 | Raft's core and driver | 0.25 |
| The write's handler, and applying it | 0.65 | The disk's operations | 0.33 |
| Periodic tasks | 0.4 | Handing them over, and the watermark | 0.15 |
| The loop, and waking up | 0.65 | Tracking and applying; the loop, and waking up | 0.4 |

No function of Raft's has over 3% of a write's total. Only fewer appends would halve it. An fsync on the event loop was [rejected earlier](write-cost.md).
`MemberHealth` as a struct and a plain read of `/proc/self/schedstat` only remove work from a leader's periodic tasks; their gain was not measured.

## Idle timers

An idle standby member takes 1.4 ms a second with the wrappers, and Raft's messages 0.2 of it. The largest item is `StallClock`, with 4 of its 6 wake-ups a second.

Rejected: ticking once a second until a request needs the clock's bound. Side by side, a standby member took 0.4 to 0.7 against 0.7 to 1.0 in four windows, which is about 0.35 cores
of 1,000 peers. But the bound is then up to 3 s too early, so a peer could refuse its first pipelined or chunked write as late.
