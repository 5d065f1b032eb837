# Checking client histories

## Problem

A checker that reports nothing is evidence only if it could have reported something. An independent
reading of the recorder and the checker found ways in which a loss could pass.

| Gap | Change |
|---|---|
| A write that reached no peer was recorded as an unknown outcome. In a full power loss, such deletions excused the loss of the latest registrations. | It is recorded as `not_sent`, a refusal. |
| The workload overwrites its most recent writes first, and those are the ones that a power loss would drop. | A quarter of the acknowledged writes are never overwritten. |
| The `deleted` flag was ignored, so a descriptor that was lost and then deleted left no trace. | The flag is checked as a read. |
| Preloaded descriptors were compared as multisets of distances, and a partial answer could omit any of them. | They come from a baseline listing, with ids, and use the same checks as written ones. |
| All histories had to fit in one process, so large runs needed sampling. | Only writes are shared; each process streams one file. 1.7M queries took under 6 minutes on 32 cores. |

## Control

With `PRAGMA synchronous = OFF` in the log, 216 peers on 8 machines lost power under 60 writes a second.
The checker reported 449 violations. The first two were descriptors whose later deletion was never
sent, which the old recorder would have excused. The unmodified peers had passed the same fault with none.

## Findings

[fault-runs-0.3.md](fault-runs-0.3.md) has the run at 1,000 peers. No promise was violated.

- **A cancelled dial raised in the event loop**, once among 200 peers. uvloop closes the transport of a
  cancelled `create_connection` without notifying the protocol, and the queued handshake step then wrote
  to it. The handshake now starts after `create_connection` returns.
- **Partitions cause overload. Not fixed.** With 5 of 16 hosts cut off, the larger side refused 43% of
  its queries. In a repeat with 4 of 14 hosts cut off, where the load
  generators and the profiler shared the hosts, handshakes were 18% of the samples, dialling 6%, and
  searches 2%. The likely cause is that failovers and widened searches reach members without a warm link.
  A limit on failover dials, or remembering that a range is unreachable, was only reasoned about.
- **`bootstrap` failed on an overloaded host.** `test_two_disks_acknowledge_no_write` failed once at a load average near
  380, and its message was not kept. It left no history or logs, which suggests that the cluster did not
  start. 33 further runs and 489 starts of a 3-peer cluster under CPU contention did not reproduce it.
  Nor did up to 63 busy loops on the test's core, until each had its own session: the scheduler shares a
  core among sessions first. Then all 3 runs with 60 or 150 loops failed with the same symptoms.
  `bootstrap` gave up after one handshake exceeded 4 s, whatever its `--timeout`. That is the likely cause,
  so the test is unchanged and `bootstrap` now retries. With 75 loops, founding failed in 2 of 4 runs
  before, and in none of 4 after. Two runs of each version then exceeded the test's 120 s waits, which
  leaves a history. With 150 loops, handshakes kept exceeding the transport's own 5 s timeout.

## A mistake in the method

The recorder has no separate connect timeout. After two hosts were destroyed, an eighth of its requests
waited 22 s each, so it skipped operations and the last 70 s ran below peak load. The first final listing
still used those hosts' URLs; it was stopped and repeated without them.

## What a second reading found

Closing those gaps opened three smaller ones, now closed too: missing metadata read as version 0, which
one test writes; the baseline listing was not checked for order and duplicates; and a history with other
JSON spacing loaded as empty. The run on 1,000 peers was checked before these three changes.

## A third reading

Those three changes only add refusals, and each is right. But the first had no test, and five gaps
remained. Each now has a case in `test_checker.py`. The run on 1,000 peers was not checked again.

| Gap | Change |
|---|---|
| All metadata without a version read as -1, so a preloaded descriptor could lose its metadata unnoticed. Extra fields beside a version passed too. | Any metadata but a recorder's own reads as a negative checksum. |
| The meaning of a stored version had changed, but not the format version. An older baseline would have given false violations. | The format version is 3. |
| A lookup could return another descriptor than the requested one. | It is a violation of P5. |
| A read with status 207 was neither an error nor checked. | Only a write may have it. |
| Histories without any request passed. | `check` refuses them. |

## A fourth reading, and the run after selected syncs

The five changes are right. Four smaller gaps remained.

| Gap | Change |
|---|---|
| Histories whose reads had all failed passed. | `check` requires a complete read. This at once caught a final listing that had reached no peer. |
| A batch's status, 200 or 207, was not compared with its item errors. | A mismatch violates P4. |
| The lookup after a write followed the query, which had already requested the commit notification. | They are concurrent. |
| Ctrl-C dropped the writes in flight from a history. | It stops the load and waits for them. |

**Counting copies.** A restart after a power loss succeeds even if only one disk has a write, so it says
little about selected syncs. Instead, all peers were stopped at one instant, the hosts lost power, and
copies of the logs were searched for the request ids of the acknowledged writes. The first count showed
8 writes on one disk only. They had been acknowledged just before a checkpoint, and the search had ignored
snapshots. With snapshots, three further counts found no write on fewer than 3 hosts.

**Partitions still cause overload.** The limits on dials shortened the refusals after healing from 29 s to
21 s. But the larger side completed 24% of its queries, against 29% before. Each figure is one trial, and
groups grew from 10 to 20 between them. This run was not profiled.

**A wrong test.** `test_wall_clocks_jump` failed in 10 of 31 runs with up to 4 tests on a core. It required
503 from a resumed peer, whose event loop lagged by over 100 ms and which therefore answered 429. The
test now requires 503 for the first admitted query. It passed 32 of 32 runs under that load, and fails if
the lease check is removed.

**A mistake in the method.** The restart after the first full power loss omitted peers that churn had
killed, but two of them had since rejoined as voters. Their ranges waited for them, `cluster up` timed out
on 15 hosts, and it killed every peer that it had started. The recording continued, so
[fault-runs-0.3.md](fault-runs-0.3.md) lists both as faults.
