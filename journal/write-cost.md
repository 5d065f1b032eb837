# The CPU cost of a single write

At peak load a group of 10 gets 5 writes a second. One write cost 20 to 25 ms of CPU over all peers,
so 500 a second would take 10 to 12 of 32 cores. All figures are from 8-core AMD EPYC virtual machines
unless stated.

## Roofline

Every lease holder must append a write before it is acknowledged, and 3 disks must have it.

| For one write in a group of 10 | Floor | Before | First pass | [Second pass](#second-pass-routine-writes) |
|---|---|---|---|---|
| Messages within the group | 18 | 27 | 27 | 18.9, heartbeats included |
| Heartbeat messages, at 5 writes a second | 0 | 7.2 | 2.2 | under 0.9 |
| Messages between the entry peer and the leader | 2 | 2, and usually a TLS handshake | 2 or 4 | 2 or 4 |
| fsyncs, each with a thread handoff and back | 3 | 10 | 5.5 | 3.3 |
| Compactions in a thread | 0 | about 2 | almost 0 | almost 0 |
| Table updates | 10 | 10 | 10 | 10 |

A voter makes about 25 system calls for an append (`strace`), mostly `epoll_pwait` and `futex`. They
are not the cost. In `perf`, the interpreter has 50% of the samples, the kernel 31%, TLS 3% and
SQLite 2%. A replica sleeps for 200 ms between writes and wakes with cold caches, so each step costs
about ten times what it does in a loop. Timed in place on a busy 32-core machine:

| Step | Cold | In a loop |
|---|---|---|
| One message, both ends | about 0.4 ms | 0.02 ms |
| SQLite append with its fsync, without the handoff | 0.5 ms | 0.25 ms with it |
| Upsert of one row | 0.25 ms | 0.03 ms |

At these prices the floor is about 20 × 0.4 + 3 × 0.5 + 10 × 0.3 = 12.5 ms, and after the first pass a
write took 14.3 to 15.0 ms above idle on 250 peers. What helps is to remove wake-ups.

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

## Second pass: routine writes

At 1,000 peers a write still took 21 ms. The aim was to remove 60% of its replication and disk share.
Two options that the first pass rejected are now in, each with a bound on its price
([routine writes](../src/topicring/raft/README.md#routine-writes)).

The method is the same, with the scheduler's own accounting for each thread. Figures are ms of CPU per
write over 40 peers, idle cost included, in three windows of 20 or 25 s. Rows that are compared ran at
the same time. A first attempt put four exchanges on 2 cores; it saturated them, and showed almost no
difference between variants.

| Change | Without | With | Gain |
|---|---|---|---|
| The next append replaces the commit notification | 17.0, 15.7, 20.0 | 16.0, 14.7, 18.5 | 7% |
| 3 of 5 voters sync at once | 17.0, 15.7, 20.0 | 16.6, 15.0, 19.5 | 3% |
| The leader advances only for a reply that can change something | 13.0, 11.8, 15.0 | 12.7, 11.8, 14.4 | 2% |
| A write finishes in a callback, without a task, event or lock | 12.7, 11.8, 14.4 | 12.6, 11.7, 14.1 | 1% |
| A short path for a follower's in-order append | 12.6, 11.7, 14.1 | 12.1, 11.4, 13.2 | 4% |
| The membership's wait condition is not evaluated for each write | 12.1, 11.4, 13.2 | 12.0, 11.1, 13.3 | 1% |
| An append replaces the second part of a heartbeat | 12.0, 11.1, 13.3 | 11.6, 10.9, 13.1 | 2% |
| The leader does not sync; syncs are deferred 5 s; a selection survives a harmless timeout | 12.5, 13.5, 13.4 | 12.3, 12.8, 12.8 | 4% |
| A follower reports a finished write without its other effects | 12.3, 12.8, 12.8 | 12.1, 12.6, 12.9 | 1% |
| Rejected: a special case for sending one entry, and 14% fewer calls on the leader | 12.5, 14.5, 21.4 | 13.3, 14.6, 20.7 | 0 |

From the third row on, both sides include the first two rows and the table's write buffer. The gains of
1% are within the noise. Together the rows save 3.7 ms of 17.6. That is an estimated 35% of the
replication and disk share, so the aim is missed.

| Work in `consensus/`, `replication/` and `runtime/` for one simulated write | Distinct functions | Bytecodes |
|---|---|---|
| Leader, with no replies batched | 117, now 97 | 30,900, now 14,100 |
| Voter that syncs | 68, now 35 | 3,600 to 4,300, now 1,250 |
| Learner | 54, now 24 | 2,850, now 1,010 |

The wrong guess was that the leader's bytecodes were its cost. Halving them saved 7% of its CPU,
because the repeated code was warm and real replies arrive in batches.

With the cheaper table update, relay and transport of the same release, 250 peers with 3.1M descriptors
and 125 writes a second, restarted alternately, gave these figures. The machine slowed during the runs.

| | ms per write above idle | Median, ms | p99, ms |
|---|---|---|---|
| Before | 14.0, 20.2, 25.1 | 6.8, 10.9, 16.3 | 14, 25, 45 |
| After | 9.4, 9.3, 10.5 | 6.3, 6.2, 7.3 | 10, 9, 15 |

Groups of 20 took 15.8, 16.9 and 18.1 ms where groups of 10 took 10.0, 11.8 and 11.9. So a learner adds
0.5 to 0.6 ms to a write, of which 0.16 ms is its idle cost.

### What remains

Timed in place with a wrapper around each method, which adds 1 to 2 µs a call:

| Step | ms | Times per write |
|---|---|---|
| A follower's TLS, framing and `write` | 0.26 | 9 |
| A follower's protocol and driver | 0.18 | 9 |
| The leader's TLS, framing and system calls | 1.5 | 1 |
| The leader's protocol and driver, with 490 wrapped calls | 1.9 | 1 |
| SQLite's insert, with 2 `pwrite` calls and the `fdatasync` | 0.3 | 3.3 |
| The rest of a sync: encoding, both handoffs and the watermark | 0.3 | 3.3 |

Only reasoned about: appending on the event loop with the fsync in a thread, since `write` can also
block on a stalled disk; a watermark in a memory map, which a kill could tear; and encoding an entry
once for all followers, which saves a copy of 200 bytes.

### The price of selected syncs

Write latency in virtual time, over 5,000 writes with a round trip of 1 ms. An fsync takes 1 ms unless
stated.

| Disks | All voters: median, p99, maximum | Selected | Voters' fsyncs per write |
|---|---|---|---|
| All fast | 2, 2, 2 | 2, 2, 2 | 3.1 |
| One slows to 50 ms | 6, 6, 6 | 2, 6, 13 | 3.1 |
| One slows to 8 ms | 6, 6, 6 | 2, 6, 9 | 3.1 |
| One takes 50 ms for 10% of its fsyncs | 2, 6, 6 | 2, 6, 13 | 4.8 |
| Each takes 50 ms for 1% | 2, 6, 6 | 2, 6, 14 | 4.7 |
| Each is log-normal, with sigma 1 | 3.7, 6, 8 | 3.5, **11**, 14 | 4.4 |
| Each takes 10 to 30 ms | 21, 29, 31 | **24, 31**, 31 | 4.4 |

A group that is not low-latency selects nothing. A routine write is on exactly 3 disks for up to 6 s,
and in the memory of every other lease holder.

### The price of deferred notifications

If the leader crashes while its last write is acknowledged but pending, a read that this write could
change waits about 3.5 s for the next commit. That is a listing of the range, or a query that has the
written descriptor among its results. In simulated crashes of a group with a round trip of 1 ms:

| Writes a second | 1 | 2 | 5 | 50 |
|---|---|---|---|---|
| Crashes that leave such a write | 1% | 23% | 89% | 90% |

A fixed delay was only reasoned about: at 5 writes a second, 0.25 s would keep 29% of the notifications,
and would expose a lone write for all of that time. The delay is therefore 4 mean gaps, and zero for
sparse writes. None of 4,200 crashes, at round trips of 1 and 24 ms, had a lease gap.

## Third pass: groups of 20

At 1,000 peers a group of 20 gets 10 writes a second. A write took 16 ms, of which the leader had 3.5 ms
and each learner 0.47 ms. The aims were 2.2 and 0.38 ms. **The leader's aim is missed**: it gained 9%, and a
learner 5%.

Each variant was one group of 20 peers with 60,000 rows, and all shared 3 cores of a busy 32-core machine.
One thread wrote to them in turn. With a writer for each variant, their bursts preempted each other, and a
change of 1% appeared as a loss of 15%. Figures are ms of CPU per write, idle cost included, in three
consecutive windows of 12 to 40 s. Compare them only within a row.

| Change | Member | Without | With |
|---|---|---|---|
| Followers at one log position share a batch; a reply scans no other members; `Progress` has slots (on tmpfs) | Leader | 3.12, 3.16, 3.23 | 2.95, 3.00, 3.13 |
| Of those, the slots alone (with the noisier method) | Leader | 3.64, 3.40, 3.50 | 3.54, 3.24, 3.37 |
| A publication does not flush the write buffer; removing a buffered row reads no other row | Leader | 3.58, 3.20, 3.27 | 3.50, 3.48, 3.34 |
| The same | Learner | 0.414, 0.405, 0.399 | 0.418, 0.385, 0.385 |
| The leader's disk is never selected | Leader | 3.22, 3.11, 3.33 | 3.12, 3.18, 3.13 |
| **All together** | Leader | 3.38, 3.71, 3.32 | 3.12, 3.18, 3.13 |
| | Learner | 0.400, 0.414, 0.405 | 0.383, 0.393, 0.383 |
| | All 20 | 14.7, 16.0, 15.1 | 14.3, 14.8, 14.6 |

The flush took 0.04 ms per write in a profile, which these runs cannot resolve. The workload deletes recent
rows, and so favours the change to the buffer. With real disks, the leader's cost jumped between about 3.1
and 3.6 ms while a voter's fell. Probably two slow fsyncs had put the leader into the selection.
Our first guess was the backoff, but exempting the leader from it changed nothing. The price of the last
change: while two followers' disks are slow, all voters sync, and a write waits 5 ms for their replies.

| Rejected | Without | With |
|---|---|---|
| The leader sleeps for 2 ms after an append, and so reads more replies per wake-up | 3.29, 3.27, 3.81 | 3.24, 3.24, 3.77 |
| It encrypts all 19 appends before its first `write` | 3.29, 3.27, 3.81 | 3.42, 3.38, 3.95 |
| `SCHED_BATCH`, so that no follower preempts it. It [gains nothing for queries](query-cpu.md). | 3.71, 3.38, 3.39 | 3.37, 3.22, 3.28 |
| Upper bound: no timers for the proposal and the selected syncs | 2.95, 3.00, 3.13 | 2.98, 2.90, 3.05 |
| Upper bound: also no task, and no loop iteration before the append | 2.95, 3.00, 3.13 | 2.91, 2.90, 3.03 |
| A short path for evicting a deduplication record; median µs to apply a registration in `member_write.py` | 97, 108, 115 | 96, 103, 111 |

The wrong guess was that 19 replies cause 19 wake-ups. The leader was scheduled 5 to 7 times per write.
With 8 members it took 2.1 ms, so a follower adds 0.09 ms and 1.5 ms are fixed. In `perf`, the interpreter
has 50% of the leader's samples, the kernel 29%, OpenSSL 7% and all encoding and decoding 3%. That last
figure rules out a more compact append, or one encoding for all followers.

Only fewer messages would reach 2.2 ms. Two such designs were only reasoned about:

- **Chains of 3 learners** that forward the append and collect the replies would save the leader 0.9 ms. But
  a slow learner would make its chain lose their leases, and chains need links of their own.
- **Learners without leases** in groups with few reads could get entries with the heartbeats. Ten of them
  would save the leader 0.9 ms and the group up to 4 ms, but they would serve no reads.

### Batching when CPU is short

A batch costs little more than one write, but at 10 writes a second it takes 100 ms or more to collect. That
is too slow at peak load. On a saturated machine a write waits that long anyway. So the
[period follows the leader's loop lag](../src/topicring/replica/README.md#write-batching).

100 peers in groups of 20, with 250,000 descriptors and 50 writes a second, shared 3 cores with the load
generator. Batching was switched in the running exchange: off, on, on, off, off, on. A stage took 12 s.

| Queries a second | | Off | On |
|---|---|---|---|
| 300 | Query p99, ms | 20, 27, 17 | 38, 34, 17 |
| | Write p99, ms | 46, 50, 35 | 123, 103, 41 |
| 1,000 | Missed queries | 2.0%, 2.2%, 0.8% | 0%, 0.4%, 0.05% |
| | Query median, ms | 32, 43, 14 | 10, 17, 16 |
| | Write median, ms | 135, 166, 52 | 44, 55, 60 |
| 1,150 | Missed queries | 19%, 13%, 4.4% | 3.3%, 0.02%, 0% |
| | Query median, ms | 78, 63, 23 | 46, 30, 20 |
| | Write median, ms | 260, 234, 72 | 231, 143, 70 |

The worse figures at 300 are probably the host's: the lag was logged at each write, and in those two stages it
stayed under the threshold, except for at most 6 of 800 writes. Another series had 138 ms with batching off.

The first version used the persistent lag of load shedding, which a single stall lifts by 3.6 ms. The second
capped each sample but started at 2.5 ms, and some leaders reached 3.5 to 4.5 ms on cores that were 45% busy.
In one of its saturated stages the write p99 was 1.3 s, against 0.7 s without batching.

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

## Disk space after a bulk load

A loaded peer kept up to 18 MB of log beside a snapshot of 23 MB, because a checkpoint waits until the
log is as large as the snapshot. We let an idle log need only an eighth of that. In one run of 3 peers with
200,000 descriptors, each fell from 68 to 43 MiB within 65 s of the load. Of the rest, 13 MiB is the WAL,
which shrinks at the next append. The peak does not fall.

That change was withdrawn. All logs of a load become idle together, so 841 of 1,000 peers wrote a checkpoint
within 40 s, and an idle exchange used 11 cores.

## After the safety work of 0.4

Joint consensus, lease deadlines, health and the checks of the log's paths all joined the write path. Figures are ms of
CPU per write in one group of 20 at 10 writes a second, idle cost included, with both versions running at once on an
oversubscribed machine.

| | 0.3.0 | 0.4 |
|---|---|---|
| One thread writing to both in turn, two windows of 6 s | 18.3, 17.3 | 20.6, 19.1 |
| Of that: the leader | 3.36, 3.21 | 3.76, 3.70 |
| A voter that syncs | 1.71, 1.49 | 1.91, 1.82 |
| A learner | 0.605, 0.569 | 0.682, 0.613 |
| `benchmarks/group_costs.py`, three runs, with the path checks below | 20.3, 14.6, 13.0 | 22.6, 17.0, 18.3 |

So a write costs 10 to 16% more, and 41% more in one pair of runs. **It was not won back, and the aim of 12 ms is missed.**
A count of the calls for each write found no single cause. A learner runs about 70 distinct functions, of which about 15
are new: fork stamps, wall-clock readings, digests and the disk reserve. With cold caches each costs a few µs. The leader
adds about five calls for each reply. The only change made is that the path checks call `os.stat` directly, which removes
15 calls on each syncing voter; these runs cannot resolve it.

The floor is still the 38 messages of a write, at about 0.2 ms each. Only reasoned about: holding every write for 15 ms
would merge 13% of the appends at this rate, and would take the write p99 past 30 ms.

Our first measurement showed twice the cost on learners. It began 3 s after the start, while links were still opening.

## Fourth pass: short appends

At 1,000 peers, 0.4 took 16 to 23 ms for a write where 0.3.0 had taken 13, on another machine. Side by side, the
regression was 15 to 18%. **It is won back, and no more. The goal of 7 ms is missed.**

Three exchanges of 80 peers in groups of 20, with 100,000 rows a peer, shared one idle machine. One thread wrote to them in
turn, 10 times a second for each group. Figures are ms of CPU per write in three windows of 15 s, idle cost included. The
last column also has the new HTTP server and link probes of the same period.

| | 0.3.0 | Before | After |
|---|---|---|---|
| All peers | 11.9, 11.4, 10.9 | 14.0, 13.2, 12.6 | 11.8, 11.1, 10.9 |
| The leader | 2.2, 2.1, 2.1 | 2.6, 2.5, 2.4 | 2.5, 2.4, 2.3 |
| 4 other voters | 3.2, 3.1, 2.9 | 3.9, 3.5, 3.4 | 3.3, 3.1, 3.2 |
| 15 learners | 6.4, 6.2, 5.9 | 7.5, 7.2, 6.7 | 6.0, 5.6, 5.4 |
| Idle cost in the same time | 2.0 | 1.9 | 2.1 |
| Wake-ups of event loops | 38 | 37 | 38 |

### Roofline

| For one write in a group of 20 | Count | Floor with cold caches, ms |
|---|---|---|
| A follower wakes, decrypts and replies ([0.11 ms](message-cost.md#roofline)) | 19 | 2.1 |
| The leader's `write` calls, each of which wakes a process, and its TLS | 19 | 1.0 |
| `pwrite` and `fdatasync` | 3 | 0.7 |
| A voter's second wake-up, after its sync; estimated | 3 | 0.3 |
| Wake-ups of the entry peer, the relay and the leader; estimated | 6 | 0.7 |
| Table updates, in batches; estimated | 20 | 0.6 |
| | | **5.4** |

A write now takes 9 to 10 ms above idle. The difference is the interpreter, spread over about 40 functions for each wake-up.

| One append after 16 ms asleep, on a busy 32-core machine; mean of 60 | µs of CPU |
|---|---|
| SQLite, while its WAL still grows: the first few hundred appends after a start | 542 |
| SQLite, afterwards | 340 |
| `pwrite` and `fdatasync` in a preallocated file | 224 |
| `O_DIRECT` with `O_DSYNC` | 211 |
| The three `stat` calls that check the log's paths | 83 |

So a plain log file would save 0.35 ms of a write, for a second stored format. It was not built.

### Each change

One group of 20 for each variant, at the same time. Each row adds to the one above, and its windows are sorted.

| | ms per write | |
|---|---|---|
| Before | 12.7, 13.5, 14.4 | |
| `ShortAppend` and `Ack` between heartbeats, with their entries applied in batches; a heartbeat on every fifth append instead of every third | 11.5, 11.6, 12.6 | Kept |
| The trailer's list of members encoded once; the voters' median time taken from the last heartbeat; decoding deferred to the first read | 11.0, 11.9, 12.8 | No measurable gain. The first two only remove work, and were kept. |

Deferred entries are pending, so each read checks them. With 14 queries for each write, as at peak load, a write and its
queries took 42.5, 42.9 and 42.8 ms without the kept changes, and 39.7, 40.6 and 40.7 ms with them, on a busy 32-core
machine. The query median stayed at 1.9 ms; the p99 was 3.0 ms without, and 3.0 to 3.3 ms with them.

The wrong guess was a gain of 30%, from adding up the profile's times of the functions that no longer run. A profile charges
a cache miss to the first function that has it, and probably the next function now pays for many of them. A batch of 5 entries
still costs 60% of five single ones.

### What would reach the goal

Only fewer wake-ups. A coordinator's two partners in a group are mostly in adjacent slots. If only the even slots held leases,
the others could get their entries with the heartbeats, and no link would change. That would save an estimated 3 ms. It was
only reasoned about: every hedge and failover would become a quorum read, and a hot range would have half as many readers.
