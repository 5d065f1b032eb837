# Read leases: failover time, and leases under bulk load

[three-clocks.md](three-clocks.md) and [health.md](health.md) have since replaced the clock checks and the lag monitor.

Virtual-time figures come from the harness in `tests/unit/consensus/`: 5 voters, 2 learners, a
165 ms round trip, 500 seeds, and the leader of an idle group crashed at a random time.

## How long a new leader waits

Two goals conflict. A lease must outlast an election, or queries see a gap when a leader dies. A
dead member's lease blocks writes, and the stall should be under 4 s.

The first design had a new leader assume a full lease from its election, so the stall was detection
plus election plus lease. But every earlier lease was confirmed by a majority, which includes one of
the new leader's voters. If each vote says how long ago its voter last heard a leader, the wait
counts from the crash.

| Wait counted from | Lease | Stall, median / maximum | Runs with a lease gap |
|---|---|---|---|
| The election | 3.5 s | 5.19 / 5.57 s | 0 |
| The voters' last heartbeat | 2.5 s | 2.64 / 2.90 s | 500 |
| The voters' last heartbeat | 3.0 s | 3.16 / 3.42 s | 314 |
| **The voters' last heartbeat** | **3.5 s** | **3.68 / 3.94 s** | **0** |
| The voters' last heartbeat | 4.0 s | 4.20 / 4.46 s | 0 |

The margin is thin: one split vote causes a gap ([failure detection](failure-detection.md)), and by
the same arithmetic so would a TLS handshake during the election. Members therefore keep links to
voters on other hosts open.

A piggybacked grant is 1 s old on arrival. Sending each grant as soon as it is confirmed would gain
up to 0.5 s of margin for 50% more idle messages. This was only reasoned about.

## Which index a grant names

Setup: 30 real processes with TLS and SQLite on tmpfs, pinned to 2 cores of a machine busy with other
work (load average 25 to 190 on 32 cores), with 13 proposals of 1.2 MB in flight for 12 s. The
group committed 3 to 6 MB/s. No run had an election, but members lost their leases for seconds.

The first guess was that the leader stalled its own loop by encrypting up to 96 MiB in one
iteration. Limiting that to 4 MiB did not help. The cause was that a grant named the leader's last
index, which was about 3 s ahead of the followers, so a lease expired before it became usable.

| Grant names | 4 MiB per iteration | Members that lost a lease, in 3 runs | Leader's peak RSS |
|---|---|---|---|
| Last index | no | 9, 2, 7 | 171 MiB |
| Last index | yes | 2, 2, 29 | 156-158 MiB |
| Commit index | no | 0, 0, 0 | 171 MiB |
| **Commit index** | **yes** | **0, 0, 0** | **156-158 MiB** |

The commit index is enough, because from the grant on no commit passes the holder. A new leader does
not know the commit index, so it names the first index of its term. The limit per iteration stayed,
since it bounds the time for which the leader answers no query.

## Reads behind a blocked write

Killing one peer of 10 occasionally gave a partial answer. The dead member's lease blocks commits for
up to 3.5 s, the other replicas keep appending, and a read that an appended entry could change waited
for it beyond its 2 s timeout, on every replica. A fault test that deletes a descriptor right after
the kill and then reads it showed this for a query, a look-up and a listing.

| Option | Assessment |
|---|---|
| A longer read timeout, or a shorter lease | Reasoned about. The first hides the stall; the second opens a gap at each election. |
| Answer as if the entry were applied | Reasoned about. Deduplication and ownership are decided at apply time, so it needs a speculative state. |
| Always ask the leader for its commit index | Reasoned about. It costs two round trips where the commit usually arrives sooner. |
| **Ask the leader after 0.25 s** | Chosen. A grant already names the commit index, so there is no new message. |

In 10 minutes of churn on 60 peers, with 15 kills and about 152,000 queries, there were 5 partial
answers before the change, each sent 0.6 to 1.2 s after a kill, and none after it (one run each).

One case remains. A new leader cannot tell whether the entries that were in flight at its
predecessor's crash were acknowledged, so reads that they could change wait for its first commit.

## Partial answers after two voters die

In four regions, 1 query of 90,000 was partial after two voters of a group were killed. To find out why,
two of 10 members were killed in the simulator, under 50 top-1 queries a second on about 500 keys. The
members' state was printed at each partial answer. With the leader alive there was none, in 120 runs.
With the leader among the two, there were three causes:

| Cause | Members | Change |
|---|---|---|
| The coordinator had no warm link to a survivor. A new link has no clock sample from before the lease, so each member asked the dead leader. | All held leases, with nothing pending. | After 0.25 s, the member compares its log with the voters' logs instead. |
| The query's answer depended on a write that was in flight at the crash: the remaining case above. | All held leases, with that entry pending. | None; it is now a documented limit. |
| The election outlasted the leases, in 2 of 120 runs in four regions. | None held a lease. | None at first; see [split votes](failure-detection.md#unequal-round-trips). |

| Partial answers of 30,000, in 100 runs in four regions | Before | After |
|---|---|---|
| No writes | 1, and 49 queries over 1 s | 0, and 28 over 1 s |
| 5 writes a second | 38 | 36 |

The second cause dominates here only because the range is tiny: its probability is the chance that an
answer contains one given descriptor. Among 50 million, that gives an estimated 0.01 partial answers per
crash or fewer. So the first cause is the likely one for the observed answer, whose logs were not kept.

The figures are from the first change, which checked the lease on the clock of any other voter. It was
unsafe. In the simulator, a voter's host stopped for 5 s, and 2 s later the reader's host stopped while
a write committed. The two stops cancelled out, and the reader returned the old value, whichever of the
3 voters had stopped. Followers exchange a frame only every 25 s or so, so no sample showed the first stop.

The comparison of logs is Raft's election restriction, and needs no clock. It needs a majority instead of
one voter, and fails on a member that lacks an entry which that majority has. It does not replace the
confirmation, because it is not batched. On a later commit, the same 100 runs without writes gave no
partial answer with either method. With writes, the clock gave 67 and the logs 36, each in 9 runs.

For the second cause, these options were only reasoned about:

- Answering as if the entry were applied could show a write that is later truncated.
- Committing inherited entries without the lease wait breaks the lease invariant, and the election alone
  can exceed a 2 s timeout.

## Holes closed by reasoning

- **Incarnations cannot be counters**, because a rolled-back disk reuses them. They are random. The
  leader accepts a different one only if it echoes a round that began after the known one replied.
  Without this, a delayed release cancels the wait for a newer lease.
- **A removed member must drop its lease when it appends the removal.** Its acknowledgement lets the
  removal commit, and it may never learn of that commit.
- **Truncation needs no rule.** It removes no committed entry, and the new leader waits for the
  holder. But unmatched grants must be dropped with the term, or the reported remaining lease would
  be too short.
- **The second clock needs a margin for drift**, because a new leader waits for the remaining lease
  as the holder's own clock measured it.

## Messages per write

A voter has two things to report: the append, for the lease wait, and the fsync, for the majority.
Holding the reply for up to 5 ms merges them. In a group of 10 with a 1 ms fsync, a write takes 27
messages instead of 31. The cost is 5 ms per write while one voter's disk is slower than that.
Learners report their fsync with their next reply.
