# Clock stops on two hosts, one after the other

This was the design of 0.3.0. [three-clocks.md](three-clocks.md) has replaced it.

**Problem.** A replica bounds its lease's age with the sender's clock, from a sample that is up to 40 s old.
If the sender's clock stopped after that sample and the replica's stopped later, the stops cancelled out. A
hypervisor that snapshots its machines in turn does that. In the simulator, two stops of 6 s with 5 s between
them gave a stale read (`tests/simulation/test_clock_stops.py`).

The first version of that test passed without a fix: among 10 peers, some frame always crossed the link
between the stops. The test now loses those frames.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Accept only recent samples | Every warm link needs a ping each second, or most reads of a quiet exchange need a confirmation. |
| The sender watches its group's heartbeats | One-way frames prove nothing: frames that were queued during a stop look timely. An echo in each heartbeat would, but costs per message, and fails in an election and in a group on one host. |
| A clock epoch that rises when a stop is detected | Detection needs a threshold above the round trip, and many shorter stops add up unnoticed. |
| Every peer follows the fastest corrected clock | A correction looks like a stop of the observer's clock, so two peers raise each other without end. |
| **Add an upper bound of the lost time, measured on one peer's uncorrected clock** | No threshold and no feedback, and the replica's check is unchanged. The excess is a round trip every 2.5 s, of which only the last 40 s matter. |

The required gap between stops fell from 45 s to 5 s. The limit for any lease is 3.54 s. The rest lets a
comparison run every 2.5 s and still outlast a process pause of 2.4 s. The argument takes a clock's rate
to be constant over about 10 s; a swing from +1% to -1% could hide up to 0.1 s.

## Cost

| Measurement | Before | After |
|---|---|---|
| Idle CPU of a peer, ms a second: 20 real peers, each with its own `--host`, both versions side by side, three periods of 20 s | 1.51, 1.55, 1.63 | 1.91, 1.92, 2.08 |
| CPU of a call, µs: `benchmarks/peer_calls.py`, alternately, on a busy machine | 55, 42, 38, 61, 58 | 52, 37, 38, 36, 41 |

The next table counts reads whose lease the second clock rejected, so that they needed a confirmation. It is
from 40 simulated hosts in 4 or in 40 regions, with 3 seeds each and 5 requests a second, so nearly all links
were quiet. Each fault occurred 24 times, and each cell is out of about 4,000 reads.

| Fault | Before | After | After, with pings that follow an invalidation |
|---|---|---|---|
| None | 5 | 1 | 5 |
| A leader crashes and restarts | 42 | 27 | 17 |
| Two voters are cut off from the other three | 10 | 13 | 15 |
| A process pauses for 2 s | 3 | 2 | 4 |
| A process pauses for 8 s | 10 | 130 | 191 |

A pause longer than the gap thus costs about 5 confirmations. The paused peer cannot rule out that its
host and its reference both stopped meanwhile. We expected that pinging all links for reads at the next
link check would save most of them. It saved none, and was removed; the cause was not investigated.
