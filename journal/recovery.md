# Recovering a range without a majority

**Problem.** A group that permanently loses its majority stays missing, and a neighbour in a committed
handoff with it keeps that interval frozen. Only the chosen design was built; the other options below
were reasoned about.

## What continues the range

| Option | Assessment |
|---|---|
| Force a smaller configuration into the survivor's log | The returning majority has the same group id and a conflicting log. A stale survivor's interval and handoff disagree with its neighbours, and a resumed Adopt or Release would lower the generation again. |
| Found a group of 5 from the best copy | Needs 4 spare peers and a second transfer mechanism. An exchange of 3 that lost 2 has none. |
| **Found a group of one, with a new id** | Old Raft traffic cannot reach it, and joining and promotion already exist. It has one live copy until others join, so the other survivors quarantine theirs and do not delete them. |

Without any copy, a live neighbour extends its interval, because a full ring has no spare peer. The same
`Takeover` entry ends that neighbour's handoff.

The unowned keys are derived from the *live* groups, never from the survivor. That one rule handles a
stale survivor, every handoff phase and adjacent dead groups. A per-range command was dropped: two dead
groups may be in a handoff with each other, so their copies must be ranked together.

## Fencing

| Option | Assessment |
|---|---|
| A higher generation only, and the existing sweep of the ring | The sweep deletes the data, starts after 10 s, and needs the new group on 3 disks. In an exchange of 3, the returning peers are those disks. |
| A list of dead group ids | Range maps are not stored, so after restarts nobody may know the id. |
| The intervals and the generation | Also fences a restarted member of a live neighbour, whose snapshot still claims those keys. |
| **Both, and the ids of the live groups** | One pure predicate. |

## Wrong guesses

- Publishing the fence after the takeover leaves survivors serving from their leases, and a crash loses
  the fence. Publishing it first, with immediate quarantine, loses the best copy in a crash. So a fenced
  member stops at once, and quarantines only when the map shows the new owners.
- "The higher of two concurrent recoveries wins" is not enough: its fence can arrive after the other's
  takeover, and fence a group that has acknowledged writes. Hence the promise in the last survey.
- Founding writes the watermark before the replica. Here a crash between the two would quarantine the
  only copy, so the founder clears the watermark instead.
- The overlap test missed a forgotten group that a split had formed: its first snapshot owns no keys.
  The first test for that passed without the fix, because the neighbour's log still named the group.

## Evidence

316 simulated runs pass (79 cases, 4 seeds), of which 60 cases kill the source or the target of a shift,
merge or split in 5 phases, with 0 or 1 survivors. No test isolates the wait for leases, the refusal of a
fenced group's Reserve, or the quarantine after a sweep.
