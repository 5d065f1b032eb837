# Write stalls beside one faulty machine

## Problem

8 of 10,000 default seeds stalled a write for over 10 s: six beside an MTU black hole, and two beside a throttled leader.
[Earlier repairs](seed-campaigns.md) had each removed one trace's delay, and left that rate as it was.
`python -m tests.simulation.stalls` runs only the isolated fault, and showed why: the *median* stall beside a black hole was 5 s.
It also found a paused peer that held a batch until its deadline, in 2 of 225 runs.

The common cause was that the healthy side waited, without a limit, for the faulty machine to diagnose itself. A batch
stayed on its link until gossip named a new leader or an impaired relay, and any received frame counted as progress.
Every step of that diagnosis used the broken links or the starved CPU.

## Decision

| Rule | Replaces |
|---|---|
| A link is stalled after 1.5 s without a pong, and without newly acknowledged bytes ahead of the ping. Its writes then fail, at every hop. A write waits as long for a dial. | `_wait_while_leading`, a timer for each batch, `SILENT_LEADER_DELAY` |
| Only unacknowledged bytes make a sender ask for a link check. | A request after every late batch, and `MAX_CHECKED_ATTEMPTS` against the handshakes that this caused |
| The check compares a plain dial with a padded one. | Waiting out both timeouts, and then a plain dial |
| Members hold a write during an election. | Polling with a backoff, and the locator's `ELECTION_DELAY` |
| A leader resigns after one timer that waited for a core (`/proc/self/schedstat`). | Two measurements. The second, which only excluded a pause, took up to 6.6 s. |
| A link fault of a minority of hosts gets its verdict, however many members seem late. | |

## Results

A run's longest stall in virtual seconds, as median / p99 / maximum, on the same seeds before and after:

| Fault | Runs | Before | After |
|---|--:|---|---|
| MTU black hole | 553 | 5.0 / 8.8 / over 10 once | 2.4 / 6.0 / 6.8 |
| CPU throttle | 734 | 0.5 / 7.8 / over 10 five times | 0.5 / 5.1 / 6.3 |
| Pause | 225 | 2.8 / 5.9 / over 10 twice | 2.7 / 3.9 / 4.0 |
| Cut link | 225 | 0.6 / 5.7 / 5.9 | 0.7 / 3.6 / 3.7 |
| Crash | 225 | 2.7 / 4.0 / 4.2 | 2.7 / 3.9 / 4.1 |
| Thin uplink | 171 | 0.6 / 4.6 / 4.8 | 0.5 / 4.3 / 4.6 |

On other seeds, the throttle gave 0.5 / 4.9 / 7.8 in 2,738 runs, and the black hole 2.5 / 5.7 / 7.7 in 2,122.
With `--peers 15 --duration 3 --rate 1 --rows 300`, the seeds
300 to 999 pass with either fault, and none stalls for over 8 s. The eight original seeds prove nothing, as most now draw other faults.

Only the throttle's changes were measured one by one. The link rules alone left 8.6 s in 132 runs. Resigning after one timer
of 0.8 s gave 7.7 s in 734, and of 0.4 s gave 6.1 s. But 2 of 700 runs with 15 peers still failed: the next periodic timer
queued behind 6 s of backlog. A leader that has seen any lag now samples again after 10 ms.

The remaining tail is a diagnosis of 2 to 3 s, followed by the 3.5 s lease of a member that cannot release it. The lease is
also the floor after a crash. A resigning leader [now releases its lease](bugs/bug-10.300-resigned-leader-keeps-lease.md) in `TimeoutNow`.

Deleting all of `_wait_while_leading` was wrong. In seed 3955 on 69d1a24, a batch crossed a thin downlink to a leader that had
resigned. The link made progress, so it never counted as stalled. A batch that was sent to the leader now moves when the record
names another, and that seed's stall fell from over 10 s to 7.2 s. Two cases remain. A batch on a slow relay's link stays there. And in a ring's
first seconds, a peer may have no link into the group but the slow one, so that the retry is forwarded over it.

## Open: a starved voter that wins an election

A script gave 1 or 2 of 5 voters 0.2% of a core, at 3 writes a second, and killed the leader 20 s later. Such a follower keeps up, so
it has no verdict and campaigns as early as any other. In 4 of 20 runs writes stalled for 20 to 25 s or more, the end of the measurement. In the traced
run, the starved voter won. Its first commit took 8 s, during which its heartbeats prevented an election, and `LeadershipTransfer` starts only after that commit.
The group recovers by itself. This takes two faulty machines, so the limit of 10 s does not cover it. No fix was tried.

## General overload

`test_general_overload_demotes_nobody` failed under 10 of 80 other seeds, and now under none of 200.

- In 4, a leader handed over. Its voters reported idle hosts, although they were throttled too. Spare CPU is now limited by the
  share of its runnable time in which a process ran, and a leader remembers a general cause for 30 s. That left 1.
- The others were a fault of the simulator. It ran a loop with `sleep(0)` as one callback, so computing landmarks stalled a leader
  for 2.5 s, and its voters elected another.

## Rejected without a trial

- **Padded pings on open links** would turn a black hole into a crash, but block the links that release the lease.
- **Followers that depose an unresponsive leader** would need about 5 s to be sure, and then wait for its lease.
- **A shorter dial timeout** would blame healthy peers whenever handshakes queue.
