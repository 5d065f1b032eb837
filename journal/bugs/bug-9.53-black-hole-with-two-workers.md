# 9.53: a write stalls for over 10 s beside two workers behind an MTU black hole

- **Found by** seed 1000068 on 93a9de11. No write is lost, and the group recovers by itself.
- **Trigger.** A host begins to drop large packets while one of its workers leads a group, and another is a learner of that group.
  The first large message is a batch whose entry exceeds a packet, but is under 64 KiB, so that it shares the link of the heartbeats.
- **Cause.** Three waits follow each other:
  1. The leader hands over after 3.3 to 3.6 s. In the first second, the coordinator probes no link, because a leader may hold a batch that long.
  2. The successor waits 3.6 s for an inherited lease: that of a stopped learner, as in the seed, or of a member whose link the batch has blocked.
  3. Meanwhile it renews the lease of the other worker, whose small packets pass. The entry then blocks that worker's link, so its lease must expire too: 3.5 s.
- **Wrong guess.** The holds that end with a heartbeat (327e2e5f), or the immediate retry after an election (f0fa9642). In the seed's trace, the write waits in no hold, and no attempt ends with `DeadlinePassed`.
  The new second is that of f5c686af, which [saves the probes during a hold](../write-batching.md).
- **Fix.** That of [10.320](bug-10.320-late-probe-of-bulk-write.md) removed the new second. The stall is now 9.4 to 9.5 s under 8 seeds, against the limit of 10 s, and the three waits remain. It was not run on real processes.
- **A second fix.** The seed failed again later, by 0.2 s. For its first 7 s, a leader now renews no lease on a host where a member reports a black hole. That removes the third wait, and the seed passes.
  If an entry has blocked the link of that report, the wait remains: the script below then took 9.2 s, in 2 of 6 seeds, and under 8 s in the others.
- **Test.** `tests/simulation/test_black_hole_workers.py`.

That script's stall under 16 seeds, as minimum / median / maximum in virtual seconds:

| Second worker on the host | Stopped learner | 93a9de11 | With `hold_duration` 0 |
|---|---|---|---|
| Yes | Yes | 10.0 / 10.4 / 10.6 | 9.0 / 9.4 / 9.6 |
| Yes | No | 6.7 / 7.6 / 10.5 | 5.6 / 9.1 / 9.5 |
| No | Yes | 6.6 / 6.9 / 7.1 | 5.9 / 6.0 / 6.1 |
| No | No | 4.5 / 4.5 / 7.1 | 2.5 / 2.5 / 6.1 |

`python -m tests.simulation.stalls --seeds 1..200 --isolated-faults mtu_black_hole` gives 3.4 / 6.1 / 6.4 s as median / p99 / maximum of 135 runs,
and 2.9 / 5.1 / 8.1 s with `hold_duration` 0.

| Option | Why it was not taken |
|---|---|
| Probe during a hold again | It leaves all three waits, with a margin of 0.4 s, and costs an estimated 0.45 cores at 1,000 peers. |
| Probe during a hold only if bytes are unacknowledged | Not tried. It would leave the same margin. |
