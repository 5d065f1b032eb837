# Audit of the promises before release 0.4

**Problem.** Release 0.4 replaced the rules for disks, clocks and links. Their authors tested them mostly in the simulator,
and on real processes with one fault at a time on one host. A model that wrote none of that code checked them again.

**Result.** No wrong answer, lost write or stuck range within the fault model. Figures are of commit `7e1f5ad`, on one shared
32-core machine. Peers had default settings, apart from their addresses, `--host`, `--runtime-dir` and `--behind-tls-proxy`.

## The promises, and their checks

| Promise | Check |
|---|---|
| P1 Durable | Every acknowledged write is in the final listing, after 2 disks of a group were wiped or restored |
| P2 Fresh | Every version and every absence in a query or lookup was possible during it |
| P3 Exact, also with filters, distinct sources, paging and batches | Brute force; in a partial answer, outside its missing ranges |
| P4 Explicit | Only documented errors; no refused write is ever visible |
| P5 Conserved | No duplicate or changed id; each replica's count equals the listing's |
| Crashes, pauses, reboots and partitions, without a limit | Full service returns after each fault, without `recover` |
| Lost, old, moved or cloned directories of 2 voters, or of 1 in 3 | The same, and P1 and P2 |
| Stopped clocks at 2 institutions; any wrong wall clocks | P2, while the hosts resume inside a partition |

## The campaign

`tests/faults/campaign.py` injects 15 faults, of which one is a minute of overlapping ones. Requests have `timeout_ms=1500`.
The load is 100 queries and 40 writes a second, reads after each write, and 6,000 rows that drift over 20,000 others.

| | `--seed 6` | `--seed 7 --peers 18 --hosts 6 --institutions 3` |
|---|---|---|
| Reads | Leases | Quorum |
| Handoffs | 28 | 16 |
| Queries: complete, partial, refused, no response | 31,901; 4,286; 1,057; 415 | 29,430; 2,918; 845; 373 |
| Of those, with options | 4,807 | 4,016 |
| Lookups: answered, refused, no response | 8,719; 520; 3 | 7,987; 261; 2 |
| Write attempts: acknowledged, partly, refused, unknown, no response | 9,562; 2,862; 912; 1,393; 304 | 9,747; 1,312; 397; 703; 172 |
| Longest time from a fault's end to full replication | 12.2 s | 6.9 s |
| Violations | 0 | 0 |

Five campaigns on slightly earlier commits had no violation either.

**The campaign can fail.** These controls ran on those earlier commits, with 10 peers:

| Rule removed | Fault | Reported |
|---|---|---|
| `is_before_deadline` | Stopped clocks | P2 |
| `has_committed_entries` | A partition and a pause, with quorum reads | P2 |
| `has_all_electors`, reduced to 3 | Two old disks | P1 |
| `limit_commit_by_leases` | A leader cut off from 2 followers | P2 |

The last control passed at first. I had guessed that cutting off whole hosts would expose a stale lease, but such hosts also
lack the clock readings to use one. That added the partial partition. The checker also reported each of 299 recorded
answers, plain or with options, from which one row was removed.

## Scripted sequences

Each used one namespace for each peer, and ended with full service and a checked history. The scripts are not kept.

| Sequence | Outcome |
|---|---|
| A clone of a running leader or follower | It exits with the reason. |
| A clone starts while the original is paused for 12 s | The clone keeps the name. The original keeps running, is not ready, and says why. |
| The leader's wall clock is off by ±90 s or ±1 day; all clocks by 1 hour or ±1 day | Writes continue. With all clocks a day behind, they get `clock_skew` until the correction. |
| 2 of 3 founders are killed in `bootstrap`, at 6 moments | The ring forms when they return. |
| `recover` with clocks a day ahead, which are then corrected | Writes are acknowledged. |
| A write is on 3 disks; one is wiped, one restored, and the third cut off | Reads are refused until the third returns. |
| Old clones of 2 voters join 2 voters that are cut off | That side refuses reads and writes. |
| 2 voters leave, and return from old copies beside a stale voter | Reads are refused. |
| A directory is replaced under 1 of 3 running peers | No write is acknowledged. |
| 12 overlapping reboots of 5 peers; 110 s of reboots of 3 peers, with one disk old or empty | No violation |
| A write through a paused peer times out, and the descriptor is deleted elsewhere | None of 40 returns. |
| `publishers`, `export` and `delete --source` or `--publisher` while a range is down | Each fails, or says that it is partial. |
| Beyond the model: 3 founders return from old disks, cut off for 25 s | They form a ready second group with the old data. It ends at the heal, and no write is lost. |

## The upgrade

Release 0.3.0 stored 28,450 descriptors on 15 peers, twice: a local cosine cluster with a fitted grid, and peers with distinct
`--host` values. After the changelog's steps, 0.3.0's client got identical listings and 200 identical answers. A batch and a deletion from
before the upgrade, sent again with their keys, got their first results and undid nothing. That client's own retries, after a lost response and
after a 207, wrote each row once. A revoked token stayed revoked, and reissued credentials restored leases. The steps
lacked `--exchange-dir` and `--overwrite`, which they now have.

## Changed tests

| Change | Verdict |
|---|---|
| The simulator's monitor excused dropped entries in any group of 3 voters | Too wide. It now requires that 2 of their disks lost data. Such a write was never acknowledged, so P1 and P2 allow it. |
| The hedge limit followed the constant that it tests | Fixed at 20% |
| Cosine bounds saw only exact unit norms | Norms now vary within the tolerance. |
| Two dropped cases: dials to a range without a quorum, and retries to an overloaded range without leases | Both are tested again. |
| Probes of unavailable ranges: 2 a second for each range, not 1 for all | Weaker, as one breaker for each range implies. With many ranges down, a peer probes more. |
| The simulator's fault model admits four kinds of run less | Each is outside the documented limits. |
| Windows, flushes and rates in the tests of writes, handoffs, tables, compaction and pacing | They follow changed constants, and are as strict. |
| The tests of the corrected clock, link warming, dial budgets and replica scores | Their mechanisms are gone. |

## Not checked

Separate machines, several regions, network delay, more than 23 peers, more than 60,000 descriptors, and corrupt or full
disks. No unsynced write was lost, since a reboot only deleted the watermark. A stopped clock was an offset of Python's clock
functions, so the event loop's timers kept running.

## Repeated after the last fix

Both campaigns ran again with the same options on the source of f758ef6, which changed lease release and write retries.
They had 27,276 and 27,204 complete query answers, 8,528 and 9,051 acknowledged writes, and no violation. The scripted
runs and the upgrade were not repeated.
