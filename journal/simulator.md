# A deterministic simulator for unmodified asyncio peers

## The problem

Leases, recovery and handoffs fail only in rare interleavings, which real processes reach slowly and
never twice. Peers are ordinary asyncio code, and the simulator must kill and pause them without
their cooperation. Cancelling a task is not a crash: its `finally` blocks run, and may release a
lease or flush a write.

## Assigning callbacks to processes

| Option | Result |
|---|---|
| One loop, and a context variable that names the process | Only reasoned about. It costs a lookup per callback, and each `loop.time()` must find the caller's host. |
| One loop object per process, under one scheduler | Built. A future already knows its loop, so attribution is free, and each loop has its host's clock. |

With tasks that only sleep, a callback costs 3.7 to 3.8 us with 10 processes and 6.6 to 7.6 us with
4,000, asyncio's task step included (3 runs each, CPython 3.11, on a shared machine). In a profile of
two seeds without faults, the simulator's own functions, with the workload and the checkers, took
21% of the time, peer code 59%, and libraries and built-ins 20%.

A dead process's tasks stay referenced until the run ends. Otherwise the garbage collector would
close their coroutines and run their `finally` blocks inside another process. For the same reason,
collection happens at fixed callback counts. The cost is memory: dead peers are never freed.

## What the network may do

Peers use TLS, so the frames of one connection are never lost, repeated or reordered. Packet loss
appears as a stall, or as a reset that loses the tail. Reordering arises between connections, and
duplicates from retries. A stalled stream outlives its sender, so an old write can arrive a minute
after its coordinator died.

Frame-level faults exist but are off by default. The reasoning: a repeated write frame can be refused
once and applied once, which breaks "nothing was written" in a way that no real network can.

## Defining the checks

- **Ownership.** "No two replicas of different groups think that a key is writable" is false in a
  correct system, because replicas lag. The check uses each group's most advanced applied state.
  Polling for that state is unsound, since the only replica that applied a step can die between two
  polls. It is therefore observed after every callback, which took 2% of the profile.
- **Histories.** Every registration carries unique metadata, so a read identifies its write and no
  search over orders is needed. The check is the freshness promise, which is weaker than
  linearizability: two reads that overlap one write may see it in either order.
- **Fault model.** One wiped voter and two rebooted ones leave neither a majority nor all voters, so
  reboots count against the same limit as lost disks whenever a disk is lost.

Two of the first checks were wrong, and flagged correct runs:

- The durability check counted only log entries. In seed 10 the third copy was a new learner's
  snapshot.
- The convergence check required every member to be alive. In seed 43 an exchange of four peers
  kept a dead fifth voter, because a voter is removed only for a replacement.

## Does it detect defects?

Each rule was disabled by itself, and seeds were run from 1 upward.

| Disabled rule | First failing seed | Violation |
|---|---|---|
| A commit waits for lease holders | 3 | A read missed an acknowledged descriptor. |
| Deduplication records | 1 | A repeated deletion reported a present key as absent. |
| An acknowledgement waits for 3 disks | 1 | A write was acknowledged with 2 copies. |

A search over seeds makes a poor regression test, because any change of timing moves the failing
seed. The mutation tests therefore use scripts that force the interleaving. Each of the 11 mutations
was detected under all 7 scheduler seeds that were tried.

## Defects found

1. **Voters at new addresses never elected a leader** (seed 62). Only a leader could record an
   address, and only when that member asked for its status, so a leader never recorded its own.
   The reconfigurator now reads addresses from the wire. Without a leader, the options were:

   | Option | Result |
   |---|---|
   | Gossip one address record for each peer | Only reasoned about. It needs a version that survives a lost disk, and an expiry. |
   | A leaderless member asks other peers for their open links to its group's members | Built. Links are keyed by certificate name, so a hint needs no version and no stored state. |

2. **Moved peers formed an island.** After the first fix, 3 of 24 runs in which peers moved at once
   still failed. The first guess was that a seed was drawn too rarely, from one list with up to 16
   outdated contacts. Dialing one of each still left 3 of 80 runs unconverged. Two peers that had
   found each other had successful gossip rounds, and so never dialed a seed again. Now a missing
   leader counts like a gap in the map, and 275 of 275 runs passed.
3. **A split stayed frozen for ever** if its target restarted at new addresses between Commit and
   Adopt. The target had no record yet, so the source could not find it. The target already polled
   the source; it now adopts when the answer is "committed". Found by reading, then reproduced.
4. **A split could delete the third copy of a write.** With 3 voters and one of them down, a learner
   holds the third copy. Its removal committed on 2 disks, and it deleted its replica to found the new
   group. Other removals waited for a barrier on 3 disks; now all do. Found by reading. The first
   script for it passed on the faulty code, because it counted the copies only after 10 s.
5. **A removed member could never rejoin a group that needed it** (seed 5235). The leader confirmed a
   removal only after a barrier on 3 disks, and the returning peer had the only third disk. Writes
   were refused for ever. The leader now falls back to a majority's confirmation, and the member
   quarantines its copy instead of deleting it.
6. **A `leave` kept a dead voter and removed a live one** (noticed in seed 2865), which left 3 live
   voters of 4 and no tolerance for a further failure. A voter that is known to be dead now goes first.
7. **A deposed leader could hang for ever** (seed 9614). Its term ended in the same loop iteration in
   which a learner refused a split. The cancelled `asyncio.gather` raised the refusal instead of
   `CancelledError`, the rebalancer handled it and ran on, and the membership waited for that task.
   The peer could never lead, leave or rejoin again. `gather_results` keeps the cancellation.
8. **One "overloaded" reply ended a member's status checks**, so a removed member never rejoined.
   Found by reading while looking for other cases of defect 7.
9. **A `leave` within 5 s of two failures stopped a 5-peer exchange for good.** The leader still counted
   both voters as live, and appended a configuration with 2 live voters of 4. Seed 2865 was the case
   with one failure, and was at first blamed on the fault model alone. The group now shrinks only once
   each voter has answered since the leave request, or counts as dead. With that, the seed passes under
   the earlier fault model.

The crash matrix found nothing in its 720 runs.

## Changes to the checks

- The durability check accepted a snapshot segment that contained the request id and the key
  anywhere. It now requires both in one deduplication record.
- The convergence check excused any dead voter in an exchange of under 5 peers. It now excuses only
  one whose peer is gone, not one that the same peer's new membership should have replaced.
- The fault model counted the voters of the applied configuration only. Seed 2865 destroyed 2 disks
  in a group whose shrink to 4 voters was appended before the first loss was noticed, and not yet
  committed. No Raft group survives that, and defect 6's fix does not change it. The model now also
  counts appended configurations. That is right for a failure after the append, but it hid defect 9,
  which `test_leaving.py` now covers.
- Convergence ignored addresses and range maps. In 3 of 80 runs the final write came before a moved
  group's record had spread (17 ms after its commit, in the one examined), and was refused, which no
  promise forbids. Convergence now requires both to be current.
- The unit test of `confirm_read` got a longer wait after a failure. It then still passed with
  `is_grant_usable` removed, and even without that wait the member had caught up before the read. The
  member is now asserted to be behind, and the test fails without the rule.

## Cost

Seeds 1 to 12 without faults took 0.5 to 10 CPU-seconds each. A ring of 400 peers, with 20 operations
a second and 300% churn an hour, took about 1.2 CPU-seconds per virtual second, and 660 MB after 40
virtual seconds.

At 4,000 peers a virtual second costs about 19 CPU-seconds, so those runs start from the disks of a
ring that has already split. Equal ranges with skewed rows were tried first: 1,000 peers had not
converged after 140 CPU-seconds, so the rows are now mostly uniform. The profiles showed:

| Cost | Share | Action |
|---|---|---|
| The link warmer scanned all links after every dial | 15% at 1,000 peers | It now dials up to 8 for each scan. |
| Each peer ranks all 4,000 members again when it first measures a region | 60% for a few virtual seconds, then 5% | None. |
| Link maintenance in all, which visits every member every few seconds | 17% at 300% churn | None. |
| Gossip | 16% at 300% churn | None. |

`GLIBC_TUNABLES=glibc.malloc.hugetlb=1 PYTHONMALLOC=malloc` took a run of 300 peers from 43 to 38
CPU-seconds (one run each). The runs of 4,000 peers used it.

## The faults of the fault model's table

An audit on real processes lost writes with faults that the simulator did not have. Its fault model
also exempted more than the promises did: reboots counted as lost disks, a `leave` as a loss, and only
one clock stopped at a time. `fault_model.py` now follows the table. It still has two margins. One
damaged learner counts as a voter, because its promotion may be on its way. A damaged id stays damaged
for good, although a refused clone leaves the original's id intact.

Each fault ran alone against the protocol of 0.3.0 (commit 7d7e7a7), with one watermark for each
directory as that release had, on seeds 1 to 20.

| Fault | Peers | Failing seeds | Violation |
|---|---|---|---|
| `move` | 7 | 1, 3, 6, 15 | Stale read, or a missing row |
| `clone` | 7 | 15 of 20, first 1 | The same |
| `clock_stop` | 7 | 11 | A missing row |
| `wipe_and_reboot` | 3 | All | No convergence |
| `blackout_and_wipe` | 3 | All | No convergence |
| `bootstrap_crash` | 3 | 5, 8 | No convergence |
| `old_backup`, `shared_wall_clock` | 7 | None | |
| Isolated `staggered_crash` | 9 | 1, 5, 8, 9, 11, 15, 16, 17 | Writes stall for over 10 s |
| Isolated `mtu_black_hole` | 9 | 11 of 20, first 1 | The same |
| Isolated `blocked_dials` | 9 | 1, 4, 6, 10, 13, 19 | The same |
| Isolated `cut_link` | 9 | 1, 2, 6, 13, 17, 19 | The same |
| Isolated `thin_uplink` | 9 | 1, 4, 8, 9, 16 | The same |
| Isolated `cpu_throttle` | 9 | 2, 9, 10, 19 | The same |
| Isolated `idle_firewall` | 9 | 9, 11 | The same |
| Isolated `closed_port`, `empty_clone`, `full_disk`, `hanging_disk`, `slow_host`, `thin_downlink` | 9 | None | |

- `old_backup` cannot reproduce the audit's old founders: two of three restored disks exceed the table.
  That case is a script.
- The six isolated faults that found nothing failed on real processes only with a second step, such as
  an election won by the faulty peer, a `leave`, or all disks full. Those are scripts too.
- An old copy harms only if it meets the voters that missed the write, without those that have it.
  Half of the `move` and `rollback` faults arrange that.
- An outage that ends when the peers return is invisible to a convergence check, and overlapping faults
  excuse any stall. Liveness is therefore checked under one fault, on the converged ring.
- With pending deletions of more than 64 keys ignored, seeds 4, 9 and 14 of the first 16 report a stale
  read. Before, no deletion had more than 10 keys.
- A wrong check: `bootstrap_crash` first required every founder to join without `--join`. A founder that
  stored nothing and is down for 30 s has been replaced, and knows no address of the ring.

## CPU cost

A callback still runs at one instant. Its cost makes its process busy and holds one of the host's
cores, so later timers and frames wait, and the peer's own lag controller sees that. Processes take
turns event by event. Reserving a core for a whole backlog was rejected on paper: one process would
then block all cores. Seeded runs have no processor, and pay only for a few attribute tests.

The load experiments keep each peer's rate and CPU share, and shrink the ring. One run each, on the
routing of 0.3.0; the real figures are those of 1,000 and 4,000 processes.

| | Real | Measured costs alone | With message and search costs doubled (the default) |
|---|---|---|---|
| Healthy p99, one region | 82 to 91 ms | 77 ms | 92 ms |
| Cores above idle at peak load, scaled to 4,000 peers | 15 without writes, one region; 40 in four | 17 | 34 |
| Slow host: worst 10 s p99; second rounds | 380 ms; 88% | 166 ms; 20% (30 s) | 266 ms; 41% (40 s) |
| Silent host: worst 10 s p99; longest write | 452 ms; 8.4 s | | 140 ms; 2.7 s |
| Sustainable rate, in multiples of peak load | About 4 | 14.9 | 7.6 |
| Share of it answered in time at 2 and 5 times | 0 to 40% | 100%, 63% | 82%, 48% |
| Second rounds after an overload | 88% | 92% | 93% |
| Founding through one host | Stuck for minutes | 1 range after 300 s | |

With handshakes at their measured cost, a region's return made the other regions miss no query. On 160
peers, they missed 1 to 9% with each handshake charged 8 times, and second rounds rose to 88% (real: 51%
missed). Charged 25 times, the ratio of the peer counts, the whole ring collapsed during the cut and did
not recover; but one such handshake blocks a loop for 320 ms, which no real one does. The default is 8.
The load into an empty ring finished (26 s, longest stall 4.3 s), so its real failure is not reproduced
apart from the founding that preceded it.

The model shows each failure's direction, and understates most: its ring has a twelfth of the links.
Its first ring had as many ranges as groups of five fit, and the balancer spent the warm-up merging
them to gain its spare peers; it now takes the balancer's own count.

## Churn at 4,000 peers

`python -m tests.simulation.churn`. With version 0.1.0, every check
passed in one run for each rate:

| Churn an hour | Virtual seconds | Events | Queries: complete, partial, failed | Sent per peer: with load and churn; idle | CPU minutes |
|---|---|---|---|---|---|
| 5% | 120 | 3 | 4,505, 0, 0 | 2.3 KB/s; 1.5 KB/s | 42 |
| 50% | 90 | 43 | 3,314, 1, 0 | 2.5 KB/s; 1.6 KB/s | 42 |
| 300% | 60 | 182 | 2,267, 11, 1 | 4.7 KB/s; 1.4 KB/s | 39 |

Each run took one core of a busy 32-core machine, and over 15 GB. The traffic excludes TLS and TCP overhead.

## Scripted tests that depended on their seed

`--seed-variant` 0 to 12 failed six tests. Each cause was in the test. Variants 0 to 16 now pass.

| Test | Cause | Change |
|---|---|---|
| A leased read over a new link | The read has no failover, and was relayed by a peer that the test had just killed. The suspected selection of witnesses was never reached. | It opens the link. A second test gives a real coordinator the same 0.6 s. |
| A newcomer leaves an outgrown range | The mock hid the growth from all later records, so the newcomer rejoined 8 ms after it left. | The records show the growth, and the newcomer must stay out for 10 s. |
| An empty voter leaves after an election | The only spare peer had joined the other group, and scripts disable the balancer. | The balancer runs during the leave. |
| The messages of a batch | The count included the initial load's read, which is sometimes a batch. | It starts at the batch. |
| The mutation `pending_write` | The initial write had timed out. It could then take effect at any time, which excused every stale read. | Scripts start with acknowledged rows. |
| The mutation `freeze` | A filtered query reported the lost write first, as a missing row. | Either report counts. |

A range's record omits the memory of its request history, which the leader's check of a joiner includes. During a surge of
writes, a peer at the edge of its memory can therefore join and leave one range repeatedly. Publishing the full size was tried
and dropped: a change of memory alone is not gossiped, so the record stayed too large, and the peer never joined.

## The campaign before release 0.6

2,376 new seeds ran on six successive commits, some of which were rebased later. Three failed, and two earlier failures were open. None showed a lost write or a wrong answer
by itself, but one led to [diverged replicas](bugs/bug-9.52-restored-voter-of-three-votes-twice.md).

| Commit | e4e01653 | d5209a19 | 2f26eabb | 02c72cbe | 181e6cce | 60da0861 |
|---|---|---|---|---|---|---|
| Seeds | 154 | 545 | 442 | 468 | 289 | 478 |
| Failed | | 950357, 950613 | | | 950607 | |

| Seed | Cause | Change |
|---|---|---|
| 942081 | [Earlier handovers kept a starved leader](bugs/bug-9.50-earlier-handovers-keep-a-starved-leader.md) | The product |
| 950613 | [Two placement rules undid each other](bugs/bug-9.51-learner-moves-back-and-forth.md) | The product |
| 950607 | [A restored voter of 3 kept its id](bugs/bug-9.52-restored-voter-of-three-votes-twice.md) | The product |
| 940281 | The seventh worker of a credential is a gateway by design, and the check required a replica. | The check accepts that only if no further group could form. |
| 950357 | After rival recoveries, kept copies filled the limited disks, and the operator moved them only after convergence. | It also moves those of unready peers after 60 s. |
| 950357, later | The sufficient disk limit omitted field indexes: 11.1 MB were stored, and 9.1 MB encoded. | It counts the largest stored size. |

**Restarts hid a failure.** A seed that does not converge runs longest, so stopping a campaign drops it most often. 950607 failed only once the unfinished seeds were resumed.

| Cost | Finding |
|---|---|
| OpenBLAS's idle threads spun | One wide seed took 475 CPU-seconds on 32 cores, and 161 on 4. The simulator now uses one thread. |
| Finished runs were never freed | 26 workers grew to 88 GB. `malloc_trim` was a wrong guess: `Link` objects stay referenced from outside the collector's view, probably by structs with `gc=False`. With a process for each seed, 28 workers take 8 to 14 GB. |
| Python 3.14 | It was 7% faster on 4 seeds, with other digests. |
| The oracle | It takes 17% of 8 seeds' profile, mostly for filtered queries. It was left as it is. |

The mean fell from 28.7 CPU-seconds (689 seeds) to 21.6 (468 other seeds), both on a loaded machine.
