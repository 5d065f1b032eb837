# The audit of faults that need no operator, before release 0.6

**Problem.** Release 0.6 changed elections, member ids after stalls and clock steps, reads and acknowledgements with 3 voters, the watermark and
log verification. A model that wrote none of that code checked it on real processes. `recover` with a grant and disputes were tested separately.

**Result.** No recorded history had a violation, and full service returned after every fault. The peers' logs led to one stale read, which the simulator
then reproduced. It is fixed.

## The promises, and their checks

| Promise | Check |
|---|---|
| P1 Durable | A final listing through each peer has every acknowledged write, after 2 of 5 or 1 of 3 disks were wiped or restored |
| P2 Fresh | Each version and each absence in a query, lookup, listing or count was possible during it. Reads also wait in a paused peer's socket. |
| P3 Exact | Brute force, also with filters, distinct sources, paging and batches; in a partial answer, outside its missing ranges |
| P4 Explicit | Only documented errors; no refused or cancelled write is ever visible; a repeated key changes nothing |
| P5 Conserved | No duplicate or changed id, while bulk writes keep ranges moving |
| Crashes, pauses, partitions and reboots need no operator | After each fault, all peers are ready and all voters healthy. Each peer then takes a write of 40 random rows and gives a complete answer. |
| A rebooted group of 3 waits for a confirmation | It had no leader for 14 s, named `recover`, and resumed after it without a grant |
| A stall of over 15 s changes the id; a step of wall clocks alone does not | The peers' logs. Service is also required while the clocks are wrong. |

## Method

Each peer had its own network namespace and `--host`. Clients sent 60 operations a second plus retries, duplicates and bulk writes. Each ring got these 14 faults in turn:

- a pause of 16 to 19 s of a follower, the leader, a majority, and all peers;
- a wall clock step of 20 or 45 s, forward or backward, and its reversal, on the leader, two voters, and all peers;
- a killed majority; a leader cut off for 17 s; a reboot of the leader, and of all peers;
- old disks, and empty disks, at the limit of the fault model;
- a paused majority of which one voter reboots.

The checker imports nothing from the product. It was written for release 0.4, and first reported thousands of `request_expired` refusals. Since 0.5 those are
[documented](../src/topicring/replica/README.md#retries) for a key that is older than its request's timeout, so it now accepts exactly those, allowing for the stepped clocks.

It detected all 13 kinds of planted corruption in the history of the 15 peers with quorum reads: 41 to 50 of 50 stale, omitted, duplicated or lost results, 30 of 50 unmarked partial answers,
and 14 of 50 counts that were off by 1. Falsified write outcomes gave violations on 14 to 35 rows for 50 mutations. A corruption that a concurrent write explains is no violation.

## Runs

| Commit | Peers | Reads | Faults | Of them in a handoff | Recorded events | Violations | Slowest return to full service |
|---|---|---|---|---|---|---|---|
| `dce63c2c` | 3 | Quorum | 14 | | 29,296 | 0 | 21 s |
| `dce63c2c` | 5 | Leases | 14 | | 20,955 | 0 | 9 s |
| `2d39b7d4` | 15 | Quorum | 14 | 7 | 23,676 | 0 | 13 s |
| `2d39b7d4` | 15 | Leases | 14 | 5 | 25,868 | 0 | 12 s |
| `a320fbf8` | 5 | Quorum | 14 | | 18,543 | 0 | 5 s |
| `a320fbf8` | 3 | Quorum | 7: three pauses, a step, old and empty disks, a reboot of all | | 12,540 | 0 | 17 s |

`a320fbf8` was the last change of the source when the audit ended.

The [fault campaign](../tests/faults/README.md#the-fault-campaign) ran once in each form, with 21 peers and all 15 kinds of fault.

| Commit | Campaign | Seed | Queries | Lookups | Writes | Violations |
|---|---|---|---|---|---|---|
| `dce63c2c` | Leases | 6101 | 36,291 | 12,285 | 17,771 | 0 |
| `2d39b7d4` | Quorum reads | 6102 | 38,331 | 9,300 | 12,597 | 0 |
| `a320fbf8` | Upgrade from 0.5.0 | 6103 | 52,222 | 12,650 | 19,170 | 0 |

## The finding: stalls of 15 to 18 s went unnoticed

A pause of 16.4 s changed no id, and one of 18.6 s was logged as 16 s. The driver measured a stall from its timer's deadline, which is a follower's election timeout after its last event.
In the simulator, a follower that resumed from a snapshot of 15.1, 15.5 or 16 s with both clocks advanced then gave a stale answer; at 17 s it did not.
The existing tests used 12 and 20 s. After a common pause of 17 s, only some voters noticed it, and 2 of 5 lost their ids.

| Option | Verdict |
|---|---|
| State a higher limit | An election's backoff makes the timeout up to 13 s, so the limit would be about 30 s. |
| Measure from the last event, and fire the timer at least every 5 s | Chosen, in `2d39b7d4`. No snapshot is older than the last event. A pause up to one heartbeat interval shorter than 15 s can now count, or up to 5 s shorter without a leader. That costs only a new id. |

`test_snapshot_just_over_15_s_old_is_detected` and the new durations of `test_long_pause_changes_each_id_at_most_once_and_needs_no_operator` failed in 7 cases without the fix.
They use 15.5 s: at 15.1 s, a snapshot with unchanged clocks is still missed, probably because the simulated clocks drift by up to 1%.
The check for a missed recovery also uses the timer's lateness, but a recovery waits 7 s longer than its limit, which covers the 5 s.

## Observations and gaps

- When all 15 peers were paused under write load, 1 and 8 of them changed their ids. The rule allows that if a voter has a later log; the cause was not confirmed for each. Service returned within 7 s.
- Nothing here lost unsynced writes, delayed packets or took a real memory snapshot. A reboot only deleted the watermark, and a clock step changed only the clocks of Python's `time` module.
- Each fault ran once in each ring, one at a time. Only the campaigns overlap faults.
