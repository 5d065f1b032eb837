# No read returns a write from 2 disks

**Problem.** Two of 3 voters commit every entry that they find after an election. If the third voter never stored a write, reads returned it from 2 disks, and it could vanish with them
([2.6](bugs/bug-2.6-success-on-two-disks.md)). Two earlier prototypes refused such reads, but also refused the last *acknowledged* write after a leader's crash: the survivors had the same state in both cases.

The fix has two parts. The first makes the two cases differ, and the second refuses one of them.

## Telling the cases apart

| Option | Assessment |
|---|---|
| The leader syncs before it sends | An entry on 2 followers is then on 3 disks. But after a restart of the leader, with one follower down, nobody knows again. It needs a stored acknowledgement too. |
| Send the commit notification at once, and reply without waiting | No added latency, and it would pass the old test. A partition at the moment of the reply still makes an acknowledged write unreadable. |
| Reply after one more round of heartbeats | One more round trip, and no sync. The knowledge is only in memory, so a restart or a power cut of two voters loses it, unless a deferred write is added. |
| **Reply after one more entry is on 3 disks** | Each voter already stores its acknowledged index with each write, so this needs no new message or format, and works with followers of 0.5.0. |

Only the last was built. `formal/copies.pml` finds the violation without it (`WITHOUT_CONFIRMATION`).

**Cost.** A single write to a group of 3 takes two syncs in sequence. In the simulator, with a mean sync of 2 ms, the median of 200 sequential writes rose from 3.4 to 7.2 ms. With 5 voters it stayed at 3.8 ms.
It was not timed on real disks. Groups of 3 exist only in rings of 3 peers, and briefly during a repair.

## Refusing the read

| Option | Assessment |
|---|---|
| Leave such writes unapplied | Reads would need no new code. But the term's first entry and every configuration come after them, so the group could never promote the learner that provides the third disk. |
| Refuse every read of the range | One write in flight at a crash would stop a range that has a majority. |
| **Apply them, and remember them** | The existing checks of pending writes decide which reads wait. A deletion is remembered with the rows that it removed, because a search cannot see what is gone. |

An ordinary read tests one empty dictionary. The rule does not look at the number of voters: with 4 or more, the acknowledged index arrives with the commit index.

A snapshot cannot list its last writes, so it stores the index of the last one, and all reads wait until that is acknowledged. The first idea, to compare the snapshot's own index,
would have made a recovered group of 2 peers unreadable, since nothing there is ever acknowledged.

**What went wrong.** The stored samples of 0.3.0 have one voter and no acknowledged index, so their rows became unreadable. A group of under 3 members accepts no write, so all its rows now count as initial.

**Tests.** `tests/simulation/test_reads_from_two_disks.py`.
