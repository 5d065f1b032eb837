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
- "If both sides of a partition recover, the higher generation fences the other" was documented but
  untested, and only half true. See below.

## Conflicting recoveries

The first test of two recoveries across a partition never converged. The lower fence stayed in force,
and it listed the winning side's groups as dead. Only members that had applied the higher takeover
escaped it. So the winner's other groups were fenced, and each new learner, whose generation is 0,
quarantined its replica and joined again without end. By the same predicate, a restart from a snapshot
before the takeover would have quarantined a voter's copy.

| Rule | Without it |
|---|---|
| A fence is void if a higher one lists one of its dead groups as live. | The winning side's later splits are fenced. |
| The higher fence covers the groups whose generation descends from the void one. | A group that the losing side founded keeps its leader and its keys. |
| A group that a fence lists as live is exempt from all lower ones. | Learners are fenced if the losing side did not know the group's id, so that its fence is not void. |

### Three fences

Those rules did not settle three fences. Let side A recover twice and side B once, with a generation
between A's two, and let no original group survive. Then no fence is void. A's second fence lists A's first
new group as live, and nothing covers B's owner of the same keys. Of six simulated cases (two layouts, and
B's generation below, between or above), exactly this one never converged.

| Option | Assessment |
|---|---|
| Resolve each key by generation, as the range map does | Reasoned about. Both sides' groups would lose parts of their intervals, which needs a new log entry and can split a range. |
| A fence lists all fences that its author knew | Reasoned about. Known includes void, so the conflicts would have to be resolved again. |
| **A fence names its parent** | Each plan assigns the whole key space, so the highest fence alone defines the owners. Its chain of parents is active, and all else is void. |

A missing parent now means a conflict, so an author that had merely missed a fence would void a good
recovery. Survey replies therefore carry their fences, and the survey repeats until it learns none.

The parent replaces the first rule of the table above, which remains for fences stored without one. The
second rule now precedes the third. A group that the winner lists as live can still get a void generation,
for example in a handoff just after the partition ends. It then stops and keeps its copy, and its keys
had no owner until the next `recover`; see below.

Further seeds showed that correct fences are not enough: in 6 of 24 runs the sides had not converged 200 s
after the partition ended. In the two that were inspected, neither side had the other's fence after 100 s.
Only 1% of a leader's gossip rounds go to a seed or contact, and contacts get replaced. The peers that a
fence lists, and no range map does, are now dialed directly. Exchanging only fences with them failed in
1 of 90 runs: the losing side stopped, but knew no peer from which to learn the new owners. The call is now a
full gossip round.

Keeping every fenced copy until another group owns its keys was wrong. A member of a winning group that a
void fence had stopped then waited for ever.

### A live group under a void fence

Two simulated cases never converged. The winner is cut off just before it publishes its fence. A group that it
found live restarts, which drops its promise, and then takes over keys under the loser, or hands keys to its group.

| Option | Assessment |
|---|---|
| Exempt the group, and trim its interval | Reasoned about. No fence says which keys it has since gained or lost legitimately. |
| The winner commits its generation in every live group | Reasoned about. One busy or slow group of 800 would fail each recovery. |
| Exchange fences before accepting a handoff | Built. Protects each group that knows the winner, but not the two cases. |
| **The fenced peers repeat the recovery** | Built. The planner already handles any state, and concurrent runs exclude each other. |

A run without an operator must not turn a partition into a loss, so `is_lossless` admits only plans that replace
fenced groups while fewer than 3 peers are unaccounted for. A stale map still shows the fenced group as an owner,
so a void copy is quarantined only after the owners of its keys have answered. Both cases pass with 6 seeds each.

## Evidence

336 simulated runs pass (84 cases, 4 seeds), of which 60 cases kill the source or the target of a shift,
merge or split in 5 phases, with 0 or 1 survivors. The wait for leases, the refusal of a fenced group's
Reserve and each rule of the last table have a test that failed when that rule alone was removed. After
those rules were added, the 24 cases without a handoff passed with 8 seeds each. No test isolates the
quarantine after a sweep.

With parents and calls to absent peers, the 9 cases with conflicting recoveries passed with 16 seeds each.
