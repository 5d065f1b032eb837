# Whose time the group clock follows

**Problem.** The group clock followed the leader, and adopted any later time within 15 s. Its models had only clocks that lose nothing or a snapshot's whole age.
An independent tester hid part of the age with [a short stop](bugs/bug-10.13-short-clock-stop-hides-restored-voter.md), [a slow leader](bugs/bug-10.14-slow-leader-hides-restored-voter.md) and [a delay](bugs/bug-10.15-delayed-message-hides-restored-voter.md).
Each time, one adjustment under the threshold erased evidence.

## The reference

| Option | Assessment |
|---|---|
| The leader's clock, or the second highest in an election | One slow clock decides. |
| The highest clock | One fast clock expires all ids. |
| Pairwise offsets, and no shared clock | Followers do not hear each other. |
| **The lowest time that most voters have not passed** | The median of 5, and the highest of a bare majority. It is behind a correct clock only if most voters are. |

The leader evaluates it once an interval. At every event, the first majority to reply would decide, so a near, fast clock would set the pace.

## Going forward

| Option | Assessment |
|---|---|
| On any message within the gap | The bug: a delay makes the receiver seem less behind. |
| Only as fast as correct clocks drift | A leader with a fast clock would expire every follower. |
| To an offset that the leader measures | A delayed status inflates it. |
| **To an offset that the follower measures, once the leader has echoed it** | The leader echoes only a status that is not far behind. An echo from before a restore repeats the old offset, so it is harmless at any delay. |

A candidate bounds each vote's clock from both sides, by the times of its request and of the reply.

## One witness

Waiting is as safe as expiring, but keeps no record: correct clocks may drift together by 2% of the wait. So one clock still expires one id, as in a group of 3, and any number once all voters have answered.
Otherwise [the candidate waits](bugs/bug-10.16-fast-clock-expires-correct-voters.md). `recover` then saw valid ids and nothing to confirm, so members now report the dispute.
A confirmation advances the clock once. Exempting a confirmed member for 45 s would have exempted its snapshots too.

## Founders

The plan was a time in the request that founds the group. Every receiver would adopt the same number on arrival, so that number may as well be 0, and the request is unchanged.
A founder that stores the group late starts behind: it catches up, or changes its id if that was over 14.2 s. A recovery founds a group of one voter, which is a quorum whatever its clock says.

**That was undone.** An independent tester rebooted a majority. Its new leader started the clock at its wall time, as any leader without one does, so the other voters were 1.8 billion seconds behind, and lost their ids.
Starting founders at their own wall times would make a new group depend on synchronized clocks. The sender's wall time in the request, the original plan, made it depend on the administrator's clock.
Founders now use their own wall times, once their offers have shown that those agree. [Bug 10.380](bugs/bug-10.380-senders-clock-expires-voters.md) compares the options.

## Evidence

`test_hidden_snapshots.py` combines up to 2 slow or stopped clocks, pauses, and duplicates that are up to 12 s late, with ages from 15.0 s. Before these changes, 74 of its first 300 seeds gave a stale read or lost an entry. Now 3,000 pass.

**Wrong tests.** The first scripted tests of 10.14 and 10.15 passed without the fix: an append that was in flight revealed the rollback by its index.

Seed 252 of `QuorumSnapshotFuzzer` lost an entry because its operator confirmed the restored voter's disk, which is a false statement. It no longer does.

## Cost

In the consensus harness on a shared machine, in 4 alternating runs, a routine write took 219 µs of CPU (191 to 263), against 250 µs (210 to 261) before: noise.
An ack has 9 more bytes. An append and a status have 1 more, or 9 while the follower's clock is behind.

## What remains

- [Drift during a long partition](bugs/bug-10.17-drift-hides-restored-voter.md).
- [A snapshot of a group's only voter](bugs/bug-10.18-snapshot-of-only-voter.md).
- A leader of 0.6.0 confirms no offset, so its followers adopt its time at once, as that release does. At first they did not, and one fast leader expired all their ids.
