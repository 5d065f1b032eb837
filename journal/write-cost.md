# The CPU cost of a single write

At peak load a group of 10 gets 5 writes a second. One write cost 20 to 25 ms of CPU over all peers,
so 500 a second would take 10 to 12 of 32 cores. All figures are from 8-core AMD EPYC virtual machines
unless stated.

## Roofline

Every lease holder must append a write before it is acknowledged, and 3 disks must have it.

| For one write in a group of 10 | Floor | Before | Now |
|---|---|---|---|
| Messages within the group | 18 | 27 | 27 |
| Heartbeat messages, at 5 writes a second | 0 | 7.2 | 2.2 |
| Messages between the entry peer and the leader | 2 | 2, and usually a TLS handshake | 2 or 4 |
| fsyncs, each with a thread handoff and back | 3 | 10 | 5.5 |
| Compactions in a thread | 0 | about 2 | almost 0 |
| Table updates | 10 | 10 | 10 |

A voter makes about 25 system calls for an append (`strace`), mostly `epoll_pwait` and `futex`. They
are not the cost. In `perf`, the interpreter has 50% of the samples, the kernel 31%, TLS 3% and
SQLite 2%. A replica sleeps for 200 ms between writes and wakes with cold caches, so each step costs
about ten times what it does in a loop. Timed in place on a busy 32-core machine:

| Step | Cold | In a loop |
|---|---|---|
| One message, both ends | about 0.4 ms | 0.02 ms |
| SQLite append with its fsync, without the handoff | 0.5 ms | 0.25 ms with it |
| Upsert of one row | 0.25 ms | 0.03 ms |

At these prices the floor is about 20 × 0.4 + 3 × 0.5 + 10 × 0.3 = 12.5 ms, and a write now takes
14.3 to 15.0 ms above idle on 250 peers. What helps is to remove wake-ups.

## Method

The first comparison restarted 250 peers with each variant in turn, and showed that deferred syncs
made writes 10% more expensive. The machine's speed probably varied by more than the gain. So six
exchanges of 40 peers, one for each variant, ran side by side on one machine, with 20 writes a second
each and the same seed. The figures are cores, idle cost included, in three consecutive 12 s windows.

| Each row adds to the previous one | Cores | Gain |
|---|---|---|
| Before | 0.588, 0.573, 0.620 | |
| Learners sync every 2 s | 0.515, 0.515, 0.556 | 11% |
| Fewer heartbeats ([idle cost](idle-cost.md)) | 0.495, 0.495, 0.532 | 4% |
| Compaction checked every 128 rows, and small merges inline | 0.431, 0.428, 0.472 | 13% |
| No task resumed by a write that it does not wait for | 0.413, 0.426, 0.443 | 4% |
| Fewer function calls for each message | 0.409, 0.402, 0.422 | 4% |

The compactions were a surprise. Deleting a recent row made its tiny segment due for a merge, which
went to a worker thread on all 10 replicas.

A second set started from that last row, at 0.449, 0.421 and 0.345 cores:

| Each row by itself | Cores | Gain | Outcome |
|---|---|---|---|
| One long-lived writer task, and the reply sent in the receiving callback | 0.435, 0.402, 0.330, against 0.440, 0.411, 0.339 for its parent | 2% | Kept |
| No commit notification to learners | 0.408, 0.392, 0.330 | 7% | Rejected |
| No commit notification at all | 0.374, 0.360, 0.306 | 14% | Rejected |
| fsync on the event loop | 0.400, 0.382, 0.310 | 10% | Rejected: a stalled disk would stop queries and heartbeats |

Without the notification, an acknowledged write stays pending on a follower until the next heartbeat.
A query that it affects must ask the leader. If the leader dies in that interval, the query waits
3.5 s for the next commit. The notification limits that window to one network delay.

Also rejected: one kernel for the whole upsert took 158 µs cold instead of 233 µs, which is 2% of a
write, for 2 s more compilation and a second code path. A plain log file was only reasoned about,
since SQLite has 2% of the samples. So was syncing only 3 of the 5 voters, which puts each slow fsync
on the write's path.

Deferred syncs have a price: after a power cut, a learner's disk can be 3 s older. That matters only
to `topicring recover`, when no voter's copy is left.

## Handshakes

Small exchanges hid one more cost. With 1,000 peers, each writes to a given leader every 200 s, and an
idle link closes after 90 s. So many writes began with a TLS handshake. Keeping these links open would
give each leader 1,000 of them. Instead, the member that serves the entry peer's reads relays the
write. On 250 restarted peers with 3.1M descriptors and 125 writes a second, alternately:

| | Cores | Median, ms | p99, ms |
|---|---|---|---|
| Direct | 2.74, 2.49, 2.62 | 10.0, 9.4, 10.9 | 27, 31, 27 |
| **Relayed** | 2.29, 2.19, 2.24 | 7.6, 7.2, 7.7 | 17, 17, 18 |

After a restart more links are closed than in a steady state, so this overstates the gain somewhat.

## Memory during a bulk load

The log in memory was the suspect for the peak. Sampling every 50 ms while 20 peers loaded 600,000
`sphere` descriptors showed that it never exceeded 17 MiB. A follower's peak of about 320 MiB of
anonymous memory was 99 MiB at the start, two copies of an 88 MiB table during its merge, and 25 MiB of
deduplication records. The table was that large because one range took most rows before it shifted
them. The leader peaked 60 to 150 MiB higher. Reducing its send window from 96 to 32 MiB changed
nothing (406, 378, 476 MiB against 427, 419, 422), and that excess is not explained.

A single group of 5 that loaded the same rows, with no handoff, had no such excess: 340 to 355 MiB on
every member. In three runs the event loop's longest delay was 22 to 60 ms on a follower, checkpoints
and compactions included, and 76 to 101 ms on the leader.
