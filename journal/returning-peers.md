# Returning peers

A learner was removed after 30 s of silence, which is less than a host's reboot takes. On its return
it deleted its copy and fetched a whole range. When a region of 250 peers returned after 40 s, its
hosts were saturated for 73 to 108 s ([wide area](wide-area.md)).

## Keeping the copy

Only the last option was built. The others were reasoned about.

| Option | Verdict |
|---|---|
| Raise the timeout to 10 minutes | A dead learner would stay in range records and in `status`, and end low-latency mode. Each election resets its silence, so the balancer would count it as live for 5 s, and prefer it for a split or a donation. |
| Admit the peer under a new id, with its old state as the base | It must store and decode that state again, which we expect to be most of a copy's 2.2 s of CPU for 500,000 rows. The log must be kept for non-members, across elections. |
| Admit it again under its old id | Removal notices and lease rules rely on a removal being final. A late notice would delete the disk of a member that may be a voter again. |
| **After 30 s, mark it absent in the configuration instead of removing it** | Records omit it, so routing, balancing and repair see what they saw before. To consensus it is a learner, so no safety rule changes and the log is kept for it. The mark survives elections. |

Forty processes on 4 cores, in groups of 10 with 500,000 rows each, at 300 queries and 40 writes a
second. Ten peers are paused for 60 s. Three alternating runs of `python -m benchmarks.return_cost`:

| | Removed | Absent |
|---|---|---|
| Snapshots copied | 10, 10, 10 | 0, 0, 0 |
| MiB written by the returning peers | 540, 517, 518 | 0, 0, 0 |
| Their CPU seconds | 23.0, 22.2, 21.9 | 1.0, 1.0, 0.9 |
| Seconds until all serve | 13.0, 16.0, 12.7 | 1.5, 1.3, 1.0 |
| Worst 10 s p99, ms | 59, 358, 52 | 37, 17, 17 |
| Misses of 22,500 queries | 0, 22, 0 | 0, 0, 0 |

A rebooted peer still decodes its own snapshot. With `--fault reboot --absence 40 --duration 20`, one
run each, the time fell from 19.1 to 7.1 s and the CPU from 40 to 17 s.

In the simulator, one of four regions is away. Cells count the snapshots copied during and after that:

| Ring and fault | Removed | Absent |
|---|---|---|
| 6 groups of 20, cut off for 60 s (3 seeds) | 34, 30, 30 | 0, 1, 1 |
| The same, without power for 180 s | 30 | 1 |
| 8 groups of 10, cut off for 60 s | 21 | 2 |
| 4 groups with `group_size` 20, without power for 180 s | 44 | 27 |

The first three rings had a constant range count, as `auto` has from about 280 to 1,000 peers. In the
last, the ring shrank by one range and then split again. Counting absent peers would avoid that, but
would delay the return to full groups after real deaths by 10 minutes, so we left it.

### What absent members cost

The leader keeps dialing them, and each member keeps up to 8 MiB of entries. An absent member is
removed once the log is trimmed past it, so a bulk load does not hold that memory for 10 minutes.
With 80 simulated peers in groups of 20 for 12 minutes, one run each, a peer sent 1,568 B/s before and
1,514 after at 50% churn an hour. At 300% it sent 2,191 and 2,462 B/s, but the two runs drew different
events; each had one partial answer.

## Pacing the remaining copies

The same 40 processes at 1,800 queries a second, which nearly saturates the cores: without any copy,
no query was refused and the worst p99 was 124 ms. Ten peers restart with empty disks
(`--fault wipe --absence 12 --duration 30 --query-rate 1800`). The first two rows alternated.

| Option | Queries refused in 32 s, % | Seconds until all serve |
|---|---|---|
| 8 transfers at a time | 14.9, 10.8, 23.1 | 24, 20, 23 |
| **One at a time, spaced to 16 MiB/s** | 5.1, 9.3, 8.1 | 28, 28, 26 |
| The receiver decodes at nice value 10 | 9.0 | 27 |
| Both | 2.0, 5.8, 4.9, 12.1 | 31, 31, 31, 30 |
| Every worker thread at nice value 10 | 1.6 | 22 |

The receiver builds its table after the last chunk, so slowing all transfers equally would leave
those builds concurrent. Spacing their starts does not. The first run of "both" looked like a further
gain, but three more did not confirm it. The last row is one run. We did not pursue it, because a
worker that is preempted while it holds the GIL could stall a leader; that needs a test under bulk loads.

Pacing halves the refusals but does not end them: here all four leaders and their receivers share
four cores. It is per group, so it does not help a new host whose peers all join different groups.
