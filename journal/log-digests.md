# Matching logs without a clock

**Problem.** Raft takes an equal (term, index) for an equal log, because a leader fills each index once. A leader that resumes from a memory snapshot fills some twice.
0.6.0 relied on clocks to stop it first: a gap of 15 s, two witnesses, and a reset after 7 s that "no restored leader outlasts". A leader of 3 voters outlasted it, and [lost writes](bugs/bug-10.1-restored-leader-loses-writes.md).
The fix of [9.52](bugs/bug-9.52-restored-voter-of-three-votes-twice.md) had changed the number of witnesses, for candidates only.

Two questions were tangled. Whether two logs are the same needs no clock. Whether a voter that lacks the forgotten write too may confirm the leader does.

## The digests

| Option | Assessment |
|---|---|
| A random number in each entry | The generator is part of the snapshot, so the restored leader repeats it. That same fact turned out to be [a bug of its own](bugs/bug-10.6-restored-voter-repeats-new-id.md). |
| Each member hashes the entries itself | Nothing is added to an entry. But a configuration must then encode alike in every release, and each member hashes every byte. |
| **The leader stores a digest, and its predecessor's, in each entry** | The log file, the old logs and pulled entries carry both with no change. A follower compares two integers. |
| Start the chain at a logged entry, once the group has version 7 | Not needed. A digest is a hint that 0.6.0 drops, 0 matches everything, and only the entry's leader ever sets one. |

A follower cannot see that its leader's log is too short, since appends normally start below the end. So each status names one *required entry*, and the leader judges.
It includes the follower's last recovery: after a recovery election, two logs may rightly have had a leader of one term each.

**A trap.** A log file's marker was the hash of its header, encoded again after decoding. One new field in `SnapshotPoint` would have made every stored log unreadable. It is now the hash of the stored bytes.

## Who gives way

The first version let a follower give way once a later term had acknowledged as much, as 0.6.0 did. That keeps a range serving [without an acknowledged write](bugs/bug-10.9-holder-of-forgotten-write-gives-way.md).
Closing both sides as rival forks would need digests in lineages, tombstones and `recover`, and was not built. Instead the leader always gives way, which deletes a condition.
Each voter of its history leads in turn and quarantines its copy, in 3.6 s for three in the simulator. No automatic election survives three lost copies, so the range waits for `recover`.

## Setting a clock back

| Option | Assessment |
|---|---|
| After 7 s of contact | The bug. Deleted. |
| Never | Drift adds up, and a clock that is 14 s ahead hides as much of a snapshot's age. |
| On a lease grant | A grant can be 1.7 s old, which is too coarse, and an elector gets none. |
| Once any other voter with a matching clock confirms a later round | Built first, so that one fast clock could not stop a range with 2 of 5 voters dead. But [that voter's clock may have stopped](bugs/bug-10.11-stopped-clock-hides-restored-voter.md). |
| **Once a majority without that member confirms a later round** | The same rule decides a pre-vote. The leader sends the offset that it measured, which a delay can only raise. |

**Wrong guess.** A member that is in every quorum seemed to need no witness, since it has every commit. The model agreed. Seed 658 of `QuorumSnapshotFuzzer` did not:
with 4 slots, one of them vacant, two followers took different uncommitted entries at one position.

**Wrong model.** The first `rollbacks.pml` had no violation, and neither had three of its four variants. A `skip` had disabled an `else`, so no status was ever counted. Only the variants revealed it.

## Evidence

| Check | 0.6.0's rules | Now |
|---|---|---|
| `rollbacks.pml`, `resumes.pml`: 3, 4 and 5 voters, and 3 joint configurations | Each variant has a violation | None |
| The simulator, with a snapshot that keeps its leader's term | A write is acknowledged on 1 disk | Passes |
| `QuorumSnapshotFuzzer` | 3 of 90 seeds fail; 5 without the fix of 9.52, which no earlier fuzzer noticed | 900 pass |

A member under a new id has no group clock, and can still take an uncommitted entry from a restored leader (2 of 900 seeds). Its digest keeps it from mixing, and that fuzzer exempts it until the commit.

## Cost

The machine was shared. Times are CPU in the consensus harness, for all 5 voters, as the median and range of 4 alternating runs.

| | 0.6.0 | Now |
|---|---|---|
| A routine write of 500 bytes | 315 µs (297 to 316) | 308 µs (292 to 323) |
| A write of 1 MiB | 732 µs (722 to 742) | 689 µs (668 to 721) |
| Its short append, and the ack | 515 and 15 bytes | 542 and 24 |
| A heartbeat, and the status | 76 and 89 bytes | 86 and 103 |
| An entry on disk | | 18 bytes more |
| Drawing an id | 0.3 µs | 2.5 µs |

The differences in CPU are noise: a digest takes 0.3 µs, or 12 µs for 1 MiB. Real processes were not timed.

| Availability | 0.6.0 | Now |
|---|---|---|
| A follower's clock gains 100 s, and a majority answers without it | It counts again within 0.1 s; after a gap in contact, 7 s | 1.0 to 1.3 s |
| The same in a bare majority: 2 of 3 voters, or 3 of 4 or 5 | The leader stays | No leader until the others return, or `recover` |
| A clock step, while 2 voters drop packets and have no link | The id check ends at once | It waits 2 s |
| The holder of a write that a majority has forgotten returns | The range goes on without the write | It stops until `recover` |
| A follower is over 15 s ahead of a leader of 0.6.0 | 7 s | It takes no entries until a newer leader, or its replacement |

## What the digests do not fix

- **A young snapshot beside silent holders** ([1.16](bugs/bug-1.16-memory-snapshot.md)). Any holder in a quorum now exposes it, at any age. But the lagging voters' logs equal the restored one, so alone they have no evidence. [Some hypervisors](vm-generation.md) supply it.
- **A bare majority whose clocks differ** (9.52). Equal digests cannot end that outage. [10.2](bugs/bug-10.2-restored-leader-serves-stale.md) is a run in which they are equal, and the range has a later write.
- Clocks and delays that hide part of a snapshot's age. [The majority's clock](majority-clock.md) came later.
