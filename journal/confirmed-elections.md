# Elections that an operator confirms

## Problem

Release 0.5.0 had one recovery election, in which every peer with a slot votes. It was wrong in both directions.

- **Too bold with 3 slots ([1.3](bugs/bug-1.3-old-disks-form-second-group.md)).** Two restored disks are a majority that may since have replaced the third voter. After a reboot
  they look exactly like a power cut, so they formed a second group and answered from old data. The first state of a ring needed only one disk.
- **Too timid with a voter missing ([5.27](bugs/bug-5.27-waits-after-power-cuts-and-fast-clocks.md)).** Four intact voters of five waited for the fifth. The only remedy was a fence,
  which took 23 to 24 s and is the one operation that can destroy a healthy range.

Both lack the same fact, which no peer can know: whether a disk was restored. So an operator now supplies it.

## Design

A confirmed disk has every term, vote and entry that its peer ever promised. A majority of such disks is an ordinary Raft quorum, counted by peer
instead of by id. The vote carries one more field, `DiskTrust`, and the existing two entries restore the ids.

| Question | Chosen | Rejected, and why |
|---|---|---|
| Where does a confirmation live? | On each elector, for its present id, so `recover` and `--trust-disk` share one path. | A set of ids on the candidate. It would also cover voters of 0.5.0, but the candidate can change, and the option would need a second path. |
| How long? | 45 s | The life of the id, which was the first version. By reasoning, a clone made a year later could then take the slot while the original still counted for it. |
| Which groups are small? | Each voter set with at most 3 peers needs a trusted majority. | Counting all slots together: Spin finds a loss in a joint configuration of 3 and 4. Requiring trust in both sets: safe, but fuzzer seed 10 then waited needlessly. |
| Are absent slots vacated? | No. An absent voter continues when it returns. | Vacating them, as the election among all slots does for other ids. It would cost a membership change and protect nothing. |
| Does a majority win at once? | After 10 s without a newer log, and 0.5 s for late votes | At once. The third voter of 3 could then miss the election, although writes need it. |
| A local cluster | It confirms by itself, once all its peers answer. | Passing `--trust-disk`. A majority would then resume beside a stopped peer with the only current disk. |
| Most founders crash in `bootstrap` | A grant, or empty directories and another `bootstrap` | A confirmation by the command. That is a third kind of election, for a ring without data. |

A group of 4 or 5 loses no slot when a voter fails, only when one leaves. So a ring of 5 or more has a group of 3 slots only briefly: while it grows from
3 founders or from a recovery. A power cut of its majority in that time needs `recover`. So does one in a ring whose further peers fit no range.

### The returning majority

After an outage of the whole ring, the [fence check](bugs/bug-1.11-returning-majority.md) waits for the missing voter too, which may have recovered the range meanwhile.
`recover` asks about that, and ends the check. `--trust-disk` says nothing about it, but without ending the check it would not help a ring of 5 after a power cut, its main use.
So it ends the check only for a group that owns all keys. With other ranges, a majority that reaches none of them is more likely cut off than alone.
The price: trusted peers that were given up, and return out of reach, answer from old data until their first contact.

## Checks

| Check | Result |
|---|---|
| `disks.pml` with 3, 4 and 5 slots, any absent peers, joint configurations | No violation in 43.8, 1.5 and 7.3 million states. A false confirmation gives one. |
| `evidence.pml`, any 2 old disks after a reboot | The rule of 0.5.0 fails, and the new one passes. |
| `ConfirmationFuzzer`, 3,000 seeds with a recovery delay of 0.5 s, so that absent members still hold leases | 4,173 majority elections, and no violation of safety. Two seeds elected nobody: the fuzzer had given a slot of 3 to an empty learner, beside a disk that could not be confirmed. That needs a grant. |
| Simulator: 250 seeds of 3 to 7 peers, each with the operator on a cut-off peer, two thirds with `--trust-disk` | No violation. Three first failed because the test operator left an error unretrieved. |
| Simulator: 103 ordinary seeds | 102 passed. In 910025, quarantined copies used up the disk reserve after a mistaken recovery, and a write was refused. |
| 4 of 5 real peers return, one run each | With `--trust-disk` they served 20.3 s after their start. Without it, `recover` took 7.1 s. |
| Real rings of 3 with one or two peers of 0.5.0, after a reboot | They elected a leader by themselves, as that release does. |

Virtual seconds until all peers were ready, in rings of 5 and of 12 peers, with 3 seeds each. They were the same before and after, to 0.1 s.

| Event | Seconds |
|---|---|
| Power cut, all return | 3.8 to 4.4 |
| The same, with 2 empty disks | 5.6 to 6.0 |
| Staggered shutdown, after the last start | 4.0 to 4.2 |
| Rolling reboots, the slowest peer | 3.6 to 6.1 |
| 2 voters lose power, until the next write | 3.1 |

## What went wrong

A peer that lost its disk is not restored, so its operator confirms it truthfully. Its new copy must therefore hold all that the old one had synced, and a snapshot from a
slow source might not. The first fix required the leader's last *committed* configuration in each snapshot. That deadlocked 3 of the first 123 random simulator runs:
a restarted leader applies nothing before its first commit, and that commit needed the peer that was waiting for the snapshot. No scripted test had shown it.
The snapshot now needs only the leader's *applied* configuration.

That left a gap, which the models do not cover: a restarted leader has applied only its last checkpoint, so it may send a snapshot from before the receiver's admission.
A scripted simulator run showed that it was real. Two peers that were confirmed truthfully became ready with 200 of 210 acknowledged rows. It took 5 faults:

1. A voter goes down and is replaced, and later returns with its intact disk.
2. A second voter loses its disk.
3. The leader restarts while that peer is empty, with a checkpoint from before the replacement.
4. That peer loses power between the snapshot and the next append.
5. Both peers are out of reach of all others when the operator runs `recover`.

A copy now stores the last term that it entered while empty (`HardState.empty_term`), and counts as disproved until its log reaches that term. The field is synced with the term, so it needs
no write of its own. No transfer or commit waits for it, so the deadlock cannot return. The price is that such a copy counts as empty for one more append, and a group that depends on it then needs a grant.
A copy that release 0.5.0 began has no such term, and is trusted as before.

| Rejected | Why |
|---|---|
| The source waits for its first commit, unless the receiver has a slot. | The receiver in the run above has one. |
| The copy's configuration must list its id. | After a reboot the id is new, and the log does not say whether a listed id came before or after the lost disk. |
| The copy needs an entry after its snapshot. | The first appends may be as old as the snapshot. |
| Raising `lost_position` | It is in the watermark, which the power loss erases. |

The tests are `test_new_copy_of_an_old_snapshot_is_not_confirmed_with_a_replaced_voter` in the simulator, and `test_confirmation_does_not_cover_a_new_copy_of_an_old_snapshot` in the core.
The Spin models still have no snapshots.
