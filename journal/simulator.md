# A deterministic simulator for unmodified asyncio peers

## The problem

Leases, recovery and handoffs fail only in rare interleavings, which real processes reach slowly and
never twice. Peers are ordinary asyncio code, and the simulator must kill and pause them without
their cooperation. Cancelling a task is not a crash: its `finally` blocks run, and may surrender a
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

The first defect found in the peer was one of liveness. In seed 62 all five voters of a group
restarted at new addresses over a minute. No leader wrote the new addresses to the configuration, so
the group never elected a leader again.

## Cost

Seeds 1 to 12 without faults took 0.5 to 10 CPU-seconds each. A ring of 400 peers, with 20 operations
a second and 300% churn an hour, took about 1.2 CPU-seconds per virtual second, and 660 MB after 40
virtual seconds.
