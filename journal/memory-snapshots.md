# Noticing a memory snapshot

**Problem.** A restored voter keeps its id, and forms a quorum with two lagging voters ([1.16](bugs/bug-1.16-memory-snapshot.md)). Only time shows a restore: either the monotonic clock jumps, or it has lost time.

The plan was to treat three signs as a reboot: a stall of over 15 s, a step between the wall and monotonic clocks, and a wall clock that is newly 15 s behind two other voters'. Each changed on the way.

## Which clock to compare

| Option | Assessment |
|---|---|
| The wall clock, against the voters' median as a baseline | The median moves when voters die. With 2 wrong clocks and 2 crashes, all survivors would see a jump and give up their ids together. A step of two voters' clocks would expire the other ids. |
| **A group clock that follows the leader's monotonic clock** | No wall clock takes part. It costs 9 bytes in each append, status, vote and poll reply. |

The first two designs of its rules failed on paper. Adopting every append's time lets a frame that waited 40 s in a partition set the clock back, so that the next one expires the id. A clock now goes back only after 7 s of unbroken contact with the leader.
Expiring on the word of one member lets one fast clock expire all others, so a candidate and a leader need two witnesses. A vote request carries the time that the pre-vote confirmed, which is how a voter that never campaigns notices.

There is no allowance for drift. It would be 29 minutes after a day's absence, and hide most snapshots. A member that has drifted by 15 s just changes its id once.

## Steps and stalls

Taken literally, one NTP correction stops a group that has a bare majority, and a shared one stops any group with a dead voter. So the member first asks the voters, and acts on nothing meanwhile.
The first version required every voter with an open link. `test_shared_wrong_wall_clock_gives_no_stale_read` then lost its write, because 4 clocks stepped while the fifth voter was cut off. Four voters now suffice.

Seconds from the end of a 20 s pause to an acknowledged write, in the simulator, over 3 seeds:

| Paused | 0.5.0 | Every stall expires the id | Unless all voters stalled, and none has a later log |
|---|---|---|---|
| All 5 voters | Under 0.1 | 3.7 to 3.8 | Under 0.1 |
| All 3 voters | Under 0.1 | 10.2 to 10.5 | Under 0.1 |
| 3 of 5 voters | Under 0.1 | 3.7 | 3.7 |

These groups were idle. Under load, a voter that lacks an entry in flight changes its id. The last row is the price of the rule: new ids wait out the leases of the old ones.

## What the models found

- **A restored leader reuses positions.** The consensus fuzzer, with a deep copy of a node as the snapshot, broke log matching in 1 of 60 seeds. Until the first statuses arrive, the leader appends entries at positions that it has forgotten,
  and lagging followers stored them. Keeping "its log under a new id" would have made replicas differ silently. Followers now take no entries from an append that is 15 s behind, and an expired leader deletes its uncommitted entries. 400 seeds then passed.
  That deletion lost acknowledged writes, and [a witness rule](bugs/bug-9.1-expired-leader-deletes-committed-entries.md) has replaced it.
- **An elector that was ahead.** At first only a recent grant could set a clock back. In seed 1009 of `ClockFuzzer`, a new id was 18 s ahead of its leader, took no entries, and could get no grant before the entry that admitted it. That stopped the recovery election for good.
- **Unsynced entries.** `test_lost_majorities.py` pauses the only intact voter for 30 s. Loading its replica again dropped the entries whose sync it had deferred. It now syncs them first, without a reply.
- **A deadlock in recovery elections.** A leader that had just loaded its log refused a snapshot to an elector until it had applied its last configuration, which waited for that elector.

The simulator cannot copy a process. `MemorySnapshot` freezes it instead, lets a second process run under its id, and then thaws the first.

## What remains

Each of these also needs the other holders of the write to be silent:

- The snapshot is under 15 s old, or was taken before its id had heard any leader and is resumed with unchanged clocks.
- Two or more voters are restored, and no clock shows it. A quorum then has at most one witness.
- Four voters are restored together, or all that had links to each other.

`recover` also compares logs that end at the same position by their last requests. Each such survivor replays its log once for that.

The reset after 7 s was [a bug](bugs/bug-10.2-restored-leader-serves-stale.md). [Digests](log-digests.md) have since replaced it, and shortened this list.

**Tests.** `tests/simulation/test_memory_snapshots.py`, `tests/unit/raft/core/test_memory_snapshots.py`, `tests/faults/test_member_ids.py`, `formal/resumes.pml`.
