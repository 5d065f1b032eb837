# A lagging voter without room for a second copy

In [the audit](audit-0.6-unequal-peers.md), a range at 69% of its capacity stayed unavailable. Its majority needed a voter that lagged by 11 entries,
and had 7.7 MiB free for a snapshot of 8.0.

- **Why a snapshot.** The leader had a checkpoint after those entries. Replaced logs are unlinked and only kept open, so its reboot had freed them.
- **Why identical files did not help.** They were reused already, but members merge at different times, so most files differ.
- **Why the capacity did not cover it.** It counts one copy and the largest merge. A member without room for two asked to be replaced, which needs the majority that it was to complete.

| Option | Result |
|---|---|
| Keep replaced logs across restarts | It covers 11 entries, but no longer absence. Not built. |
| Reserve a second copy | It halves the capacity of a large range. Not built. |
| Delete the copy, and join under a new id | The voter then counts as a lost disk. With 2 others down, or 2 lost disks, no election is possible without a grant. |
| Drop the rows, and keep the log's position | Elections need no change, but appends, reads, transfers and surveys must each refuse a state that looks current. One omission serves an empty range. |
| **Become an empty learner that keeps its id, term, vote and last position** | Every data path already handles an empty log. Only votes, polls and the watermark read the position. Chosen. |

## The rule

A member that needs a snapshot lacks a committed entry. If it lacks an *acknowledged* one, then 3 other voters have synced that entry, and with it every committed entry
that the member has. Its copy is then the third of no write (`is_copy_superseded`). It still votes and answers polls with its old position (`get_promised_position`),
because voters of an old configuration could otherwise elect each other with its vote.

It discards the copy only if the snapshot then fits, the group has not replaced it within 10 s, and every key that the group has given away has a live owner.
So a healthy group behaves as before. One rename replaces the directory, and the watermark is valid before and after it.

A restarted leader knows only the acknowledged index that it has stored, so a checkpoint now first stores the current one. That costs at most one append.

The first design kept the position in the peer's tombstone. That limits votes, but not polls, and every recovery election would have counted the voter as a lost disk.
The reload can end the leader's majority for a moment, so that election may be needed at once.

## Results

| Check | Result |
|---|---|
| 5 scripts: 2 voters down, with too little disk or memory; 1 or 2 lost disks after a power cut; and a second power cut while the voter is empty | All fail without the rule, and resume with it |
| The consensus fuzzer, discarding whenever the rule allows, in 3 variants of 1,400 seeds | No violation in 2,806 discards |
| The same without the acknowledged index, 600 runs | 7 end with too few copies |
| 48 simulator seeds, with every catch-up forced through a discard | All pass, with 255 discards |
| 32 unmodified simulator seeds | All pass, with no discard |
| 5 real processes, 2 of them down; a snapshot of 15.6 MiB and 13.9 free | The voter was ready 18 s after `recover` began, with all 80,000 rows and no deleted file open |

## What remains

The range stays unavailable if it has outgrown that voter, if the voter has the last copy of a lost group's keys, or if it lacks only entries that are on 2 disks.
Add space, or stop that peer and run `recover`.

Bugs [8.173](bugs/bug-8.173-retained-copy-uses-reserve.md) and [8.203](bugs/bug-8.203-merged-group-copy-never-deleted.md) were read again.
The rule helps neither: no later acknowledged entry proves those copies redundant.
