# What the first campaigns with the new faults found

The first 900 seeds after the disk and clock rules gave one wrong value and five runs that did not converge.
Each failure was reduced by printing every peer's log position, configurations and votes at the violation.

Default seeds cost about 5 CPU-seconds, mostly for queries. Most failures needed several disk faults in one small
group, so a second campaign used 3 to 12 peers, 30 rows, 2 requests a second and a fault every 0.7 to 3 s.

## Faults of the product

| Symptom | Cause | Change |
|---|---|---|
| No leader, in all five runs | A voter lost its disk and was told to `leave`. It held no replica, so it left at once. After a power cut, its group waited for its vote forever. | It rejoins first, and stays while a record or a candidate names it. |
| No leader | After a restart, the locator looked for the voters of the applied configuration, which can be the founders'. | It uses the latest one. |
| Found by reading | A member could install a snapshot from a term that it had not entered. A stale leader would then count it as matching. | It waits for that term. |
| Found by reading | An offer for a split survived an invitation, and the split then ended the new membership. | The invitation withdraws it. |
| Scripted | A fork of a group that had merged away had nobody to lose to. | Its leader sweeps the ring, as a leaderless member does. |
| A flaky test, 4 of 5 runs | A peer left a range that had outgrown its disk, rejoined it by a 2 s old record, and waited there. | A member whose first snapshot does not fit leaves. |
| A script, under 5 of 20 other seeds | Retries of one large write blocked the links to 2 of a leader's 3 witnesses. | A fourth witness gave 1 of 40. A small hello that tests a blocked witness gave 2 of 60, and replaced it. |
| A write stalled for 10 s beside an MTU black hole | The request for a link check took the link that the write had blocked. | It also goes through a second member. |

For `leave`, a new call that releases a slot by name was rejected: rejoining reuses admission and removal, and
also covers a group that has no replacement. A peer that is cut off from its old group, and is not in that group's
record, can still leave too early. Asking every group would let any unavailable range block every `leave`.

A write of 1,000 rows beside an MTU black hole stalled for over 10 s in about 1 of 120 runs of that fault alone. Finding
the fault and handing over takes 5 to 6 s, and traces showed three further delays:

- The write blocked the old leader's link before its verdict arrived, so the successor waited 3 s for its lease. It now
  releases the lease at the successor's first message, and a report of broken links gets its verdict at once. Of 700 to 800
  runs, those over 8 s fell from 69 to 2. Revoking had changed nothing, because it does not end the leader's wait.
- Retries used up the healthy members during the election, and then took a peer of the faulty host. They now wait up to 1 s.
- A write stayed on a faulty relay's blocked link. It now leaves once the record lists that relay as impaired. A timeout for
  a queue without progress was dropped: the socket buffer hides progress, and the thin uplink's script failed 10 of 24 seeds.

With `--peers 15 --duration 3 --rate 1 --rows 300`, 1 of the seeds 300 to 999 still fails. In seed 582, the relay has just
left the group, so the record says nothing of its health.

## Ten thousand seeds

| Commit | Seeds | Wrong answers or losses | A write stalled for over 10 s beside one faulty machine | No convergence |
|---|---|---|---|---|
| d6dd980 | 1 to 10,010 | 0 | 8: six MTU black holes, a pause, a CPU throttle | 0 |
| f758ef6 | 1 to 10,000 | 0 | 8: MTU black holes in 632, 2239, 3822, 6222, 6682 and 8207; CPU throttles in 2492 and 4430 | 2502 and 9051 |

So the changes above, which helped runs of that fault alone, did not lower the rate among default seeds.
[write-stalls.md](write-stalls.md) has their common cause, and the design that replaced them.

**2502 and 9051 were one liveness bug, inside the fault table.** A peer leaves a group and stores a final
tombstone. It is admitted again from another directory and becomes a voter. Then only the first directory runs, and its
tombstone refuses every candidate (`is_past_tombstone`). Once the group lacks a majority of configured ids, the
recovery election needs that peer's vote, so the range stays unavailable.

| Seed | Peer with the tombstone | Its other directory | Why no ordinary election succeeds | Newest log (term, index) |
|---|---|---|---|---|
| 2502 | p5, left at 22.5 s | A moved copy, voter from 27.2 s, abandoned at 34.8 s | p10 was rolled back and p12 rebooted, so 2 of 5 ids remain | (5, 108) |
| 9051 | p11, left at 1.2 s | An empty clone, voter from 7.7 s, later removed | Every peer rebooted at 31 s | (4, 217) |

Both seeds passed if a script cleared `is_final` on that one tombstone during the outage. So the assumption that no
current log gives a removed peer a slot is false with two directories. A tombstone now stores the removal's log position,
and refuses only candidates behind it. Removal notices, status replies and a split's founding request carry that position,
because the peer's own log can end before its removal. The stored format is unchanged. `formal/disks.pml` checks both
directions: no leader lacks a committed entry, and no tombstone refuses a log that has them all.

## Dense campaigns after that fix

The workload gained deletions by source, and request ids from faulty clocks. `disk_at_step` times disk faults by
handoff steps and new configurations. Seed numbers from before these changes replay differently. Each run had
30 initial rows, 2 requests a second and a fault every 0.7 to 3 s. The rows are of successive commits.

| Runs | Peers | Variation | Failures |
|---|---|---|---|
| 3,571 | 3 to 12 | Disk, clock, process and partition faults | 0 |
| 2,296 | 3 to 12 | Also checkpoints after 20 kB, 2 kB of retained log, 16 rows a Stage, and request records kept for 20 s | 16, of the checker |
| 300 | 15 to 20 | Random handoffs in every run, with relocations and short appends | 0 |

The checker finds a write in a snapshot only by its request record, which those 16 runs had evicted. All pass if it
skips evicted requests.

So the random runs found nothing. Scripts found [two wrong answers](three-voters.md). A recovery test, once its timing had
shifted, found a group of 2 voters that was never repaired: its donor waited for a newer record of it, after a donation that had
failed. That wait now expires.

Two scripts fail under some other seeds through races of their own. A newcomer that has left an oversized range rejoins it
by the same old record within 10 ms, before the script looks. A scripted read, which has no retry, loses its relay to the script's kill.

## The campaign of release 0.4

Default seeds, at about 5 CPU-seconds each. The last two rows have the same `src/`, which was frozen for the release.

| Code | Seeds | Failures |
|---|---|---|
| d23e16b with the change for [seed 3955](write-stalls.md) | 1 to 1,000 | 0 |
| e9a1ed5, 6aeef79, 9c13929, 0a4cecf and aab8ebc, 1,000 seeds each | 1,001 to 6,000 | 0 |
| abe8ac1 | 6,001 to 6,616 | 0 |
| 781d7f0 | 1 to 1,945 | 1089, a fault of the simulator |
| d450e82, which fixes that fault | 1089, and 1,946 to 10,000 | 0 |

So each of the seeds 1 to 10,000 has passed on the frozen `src/`, but 1,944 of them only before the simulator's fix.

In seed 1089, a throttled process also got its events in late batches. A batch overtook the events that waited for its core, so a frame
arrived before its connection was accepted. With the fix, the log is the same up to that moment, and the run passes.

Finished runs stay in memory, for a reason that was not found: 28 workers took 4 GB each after 160 seeds. A campaign now
replaces its workers, unless it has only one job.

## The campaign of release 0.5

Default seeds that had never run. The two commits differ in `src/` only by a comment. No seed has peers of two releases.

| Code | Seeds | Failures |
|---|---|---|
| 248bdf1 | 710,001 to 712,165 | 711170, a fault of the simulator |
| 03eee16, which fixes that fault | 712,166 to 715,000 | 714928, not diagnosed |

In seed 711170, one of 4 voters lost power 4 ms before its admission was applied, and another was destroyed. The fault model allows that only if 3 voters are unaffected,
but it noticed a reboot only once the host had power again. The range refused all requests, and `recover` restored every acknowledged write.
A second model checked that reading and the correction. With it, the seed draws other faults, and passes.

In seed 714928, a condition that the run waited for stayed false for 600 s. No checker had reported a loss or a wrong answer until then. It may be a fault of the product.
`python -m tests.simulation --seeds 714928 --log` replays it.

## The audit's eleven cases

The four tests of `test_outages.py` fail on 0.3.0; for containers, after adapting the test to that release's options.

| Case | In `tests/faults/` | In `tests/simulation/` |
|---|---|---|
| A moved directory; old founders; a clone; a reboot after a lost disk; empty voters after a power cut; founders killed in `bootstrap` | `test_directories.py` | `test_disk_faults.py` |
| Two stopped clocks | `test_clock_stops.py` | `test_clock_stops.py` |
| A learner that dies just after 2 voters | `test_outages.py` | `test_health.py` |
| A leader's wall clock 90 s behind | `test_outages.py` | `test_wall_clocks.py` |
| Containers with one path; idle connections | `test_outages.py` | None: it has no paths or file descriptors |

## Faults of the simulator

- **The wrong value was not one.** 2 of 3 voters applied unacknowledged entries and lost their disks. The monitor kept
  the dead leader's memory as the most advanced state, and audited it. It now follows such a recovery, and reports one
  in a larger group. The run did show that a read can return a write that later disappears, which promises.md now states.
- A timer that was set under a slow clock fired 10 times too late after the rate was restored.
- The fault model admitted four kinds of run outside the table. It took an empty disk that an election had given a slot
  for repaired. It missed a reboot between a vote and the admission. It ended a clone by destroying the process that had
  become a voter. It forgot a destroyed voter before the isolated fault.
- The model counted a damaged learner as a voter for as long as it was listed, so a promised case never ran. It now
  counts only while its promotion can be pending.
- A ring counted as converged while a peer still shed load after a slow period.
- Once calls took relays, the scripts' `open_link` opened none. A read that a script expected to fail could then fail
  for lack of a path. Running each script under other seeds showed this, because the mutations stopped being detected.

## After the rules for grants, disputes and confirmed elections

### Seeds 800001 to 800500, at commit 37e67dd2

To tell a fix from a shifted schedule, each seed was replayed on that commit with only the suspected change applied.

| Seeds | Failure | Cause | Removed by |
|---|---|---|---|
| 800044, 800306, 800411, 800423 | A peer was "joining a group" for 600 s. | All had disk limits and a mistaken recovery. After `--keep`, the kept side's quarantined copies never became redundant, so no range fitted the small disks. | 8549ad70 |
| 800191 | A write failed after convergence. | The same scenario. Three voters were below their reserve, so their range refused registrations. | 8549ad70 |
| 800063, 800190, 800480 | An `OutcomeUnknownError` was never retrieved. | A fault of the simulator. It cancelled its operator during `recover`, and nobody awaited the peer's task when that timed out after 45 s. | 36b7a4b1 |

Commit 8549ad70 changed both the product and the simulator's disk limits. The change to the product alone makes all five seeds pass. The change to the simulator alone
also made 800044 and 800191 pass, the only two that were tried. So random runs can miss a return of that bug, which `test_restoration_of_a_choice_never_includes_the_rejected_copy` checks directly.

With 36b7a4b1, the three other seeds end at the same virtual second as before, and pass. In 800063 the group had a leader within 11 s of the confirmation, but `recover` ran on a learner
that lagged behind, and it waits until its own peer is current. Its message "this peer has no leader" is imprecise there. In the other two, faults continued
throughout the 45 s; which of them kept the peer waiting was not examined.

### Seeds from 810001, at commit dce63c2c

| Seed | Failure | Cause |
|---|---|---|
| 810202 | No member disputed a mistaken recovery. | A fault of the simulator. It cut off 2 of 5 voters while a third slot belonged to a destroyed peer. The other side had no majority and acknowledged nothing, so it was right not to dispute. The fault now leaves a live majority, and first adds a peer if no voter is spare. No check changed. `test_mistaken_recovery_leaves_a_serving_majority_beside_destroyed_voters` failed before that, and the seed now passes. |
| 810445 | A write failed after convergence. | A fault of the simulator's operator. After rival recoveries and `--keep`, copies stay in quarantine by design, and the disk limits had no room for them. They took the reserve of 3 voters, so the range refused registrations. A split freed the space 1 s before the write, but a report of low space lasts 3 s. The operator now moves those copies elsewhere, and the run then requires every reserve to become free (`test_small_disks_take_writes_after_rival_recoveries`). Only waiting for the reserves, the first attempt, failed in seed 810345, where a copy kept one disk short for good. Nine seeds with rival recoveries and disk limits then passed. |

Both changes were made during the campaign, which ran without them.

Three later seeds of that campaign failed. The last two have the message of 810202, and were replayed on commit dce63c2c.

| Seed | Failure | Cause |
|---|---|---|
| 811176 | A recovery dropped applied entries. | [Bug 9.1](bugs/bug-9.1-expired-leader-deletes-committed-entries.md). |
| 811403 | No member disputed a mistaken recovery. | That of 810202. Of 4 slots, p0 was destroyed and p1 cut off. The other two acknowledged nothing in the 134 s of the partition. |
| 810671 | A rolled-back follower kept its id. | Another fault of the simulator. It rolled back a disk and its watermark by under 15 s, and required the leader to notice. But that leader handed over 50 ms later, 0.6 s before the follower was back, and only the leader of the same term knows what a follower has reported. This is the documented limit; 600 s of checked requests showed no loss. The wait now also ends when the follower enters a later term. |

## During the rebuild of storage and writes

Each campaign was stopped early, because the code had changed under it.

| Commit | Seeds | Passed | Failures |
|---|---|---|---|
| 57b0549c, after the fix of 9.1 | From 820001 | 1,505 of 1,506 | 820874 needed `recover` with 5 voters. Two were wiped, a third quarantined its replica because its disk had no space for a retained copy, and then all hosts lost power. A retained copy is now made of links; that seed was not replayed with them. |
| 7a466954, on format 4 | From 823001 | 326 of 326 | |
| a732a2a7 | From 824001 | 566 of 568 | In 824339 and 824454, a peer never rejoined, because the simulated disk limit left out the losing side's quarantined copy, which stays by design. The limit now includes it, and both pass. |

## The campaign of release 0.6

Of 2,734 seeds from 1000001, on 93a9de11, 5 failed. The campaign was stopped before its planned 5,000. Each run ended at its failure, and no checker had reported a loss or a wrong answer until then.

| Seed | Cause |
|---|---|
| 1000068 | [Three waits in series beside an MTU black hole](bugs/bug-9.53-black-hole-with-two-workers.md) |
| 1000393 | A fault of the simulator. It charged the cost of a table export as a NumPy scalar, which spread to the virtual clock, and then into a message that could not be encoded. The seed passes with the fix. |
| 1000520 | [Two ranges shifted the same rows back and forth](bugs/bug-9.54-rows-shift-back-and-forth.md) |
| 1001042 | [A regrouping merge undid each split](bugs/bug-9.55-regrouping-merge-repeats.md) |
| 1002462 | Ranges or members kept changing for 600 s, as in the two seeds above. [Diagnosed later](bugs/bug-10.490-learner-changes-spread-of-voters.md). |

## After flow control, the memory budget and log digests

Each campaign ran with default options for a fixed time, and the runs then in progress were dropped. No checker reported a loss or a wrong answer, and none of
the failures was traced to those changes.

| Commit | Seeds | Passed | Failures |
|---|---|---|---|
| 3c6c762e | From 1100000 | 355 of 357 | 1100145, 1100265 |
| 4518b5f7 | From 1101000 | 151 of 152 | 1101085 |
| e08d7170 | From 1101160 | 81 of 81 | |
| 3e886e06 | From 1101260 | 313 of 314 | 1101512 |

Seeds 526 (`--peers 4`) and 1147 (`--peers 5`) come from other runs, with `--rows 30 --rate 2 --fault-gap 1`.

| Seed | Cause |
|---|---|
| 1100145, 526 | A fault of the simulator: [it queried a gateway whose seeds had all moved](bugs/bug-10.180-simulated-gateway-keeps-moved-seeds.md). Fixed. |
| 1147 | [The leadership fell to another voter of the slow host](bugs/bug-10.181-leadership-returns-to-slow-host.md). Fixed. |
| 1100265 | [A fork hid a leaderless range from `recover`](bugs/bug-10.182-fork-hides-leaderless-range.md). Fixed. |
| 1101085 | The open [bug 9.53](bugs/bug-9.53-black-hole-with-two-workers.md), here with four workers and a batch of 1,000 rows. The handover took 3.2 s, the successor's first commit almost 4 s, and the batch had not committed at the deadline. |
| 1101512 | A fault of the simulator: [a disk limit left out a quarantined copy](bugs/bug-10.183-simulated-disk-limit-omits-kept-copy.md). Fixed. |

## After the stricter checks of recoveries and rollbacks

Each campaign ran for a fixed time. The dense ones have `--peers 5 --rows 30 --rate 2 --fault-gap 1`. No checker reported a loss or a wrong answer.

| Commit | Seeds | Passed | Failures |
|---|---|---|---|
| 1de95fb3 | From 1300000 | 102 of 102 | |
| 8ce7f4ed | From 1310000, dense | 171 of 172 | 1310011 |
| 9821305a | From 1301000 | 107 of 107 | |
| 95d0798c | From 1311000, dense | 78 of 78 | |

Seed 1310011 had one range of unequal peers that was beyond its capacity. One bulk write then delayed the next by 30 s, although no other range could take rows.
It passed with that delay capped. Seed 1200111 (`--peers 5 --rows 30 --rate 2 --duration 10 --recovery-fault memory_snapshot`) had the same symptom, among 60 runs of the new checks.
A ring's only range is no longer paced.
