# The safety net for rebuilding storage, writes and queries

## Problem

The next changes replace the stored format, the write path and the query path. A review of 0.5.0 showed that the tests would not notice the
most damaging mistakes in such a change:

- No test ran an earlier release. An "older" peer was current code with a lower version number.
- The stored samples have about 50 rows, below every eviction limit. With `MAX_EVICTIONS_PER_WRITE` changed from 64 to 48, which changes replicated state, all compatibility tests passed.
- A bound kernel takes any array. A float64 array gave garbage, and a kernel wrote into a read-only buffer.

## Replay digests

| Option | Result |
|---|---|
| Write the directories at test time, with each installed release | Needs three environments for a unit test, and 10 s for each directory. Not built. |
| Commit a directory of real rows above the hard limits | 2.7 million records of 56 random bytes are 150 MB. Not built. |
| Commit a directory whose bulk is deletions of consecutive absent keys (chosen) | 177 to 201 kB with xz, and about 4.5 s to replay on a busy machine. |

Each release wrote its directory and computed its digests with its own code. The snapshot lies just below both hard limits, and the 5,800 entries after it pass them,
drain the burst, sit at each soft limit, and overflow the evicted spans and one record. The digests cover each command's result, the number of records and the
evicted spans after each command, and the final rows and request keys. They omit the bytes of a record, so a new stored form needs no new digests.

Nine changed limits each change the digests (`test_changed_limit_changes_the_digests`). The row limits are pinned only to within one record: 400 and 1,024 rows.

I expected 0.3.0's directory to differ under current code, because that release limited the records by bytes, at 49 bytes a row. It replays exactly: 0.4.0 chose its row limits to match.

## Real peers of earlier releases

The random campaign with `--upgrade-from` takes over 7 minutes, and does not ensure that a copy or a handoff crosses the releases. So `tests/faults/upgrade.py` fixes the order.
A peer that is the only one of its release in its group loses its disk, which leaves only the other release as a source. Then, with one group on each release, each
range grows until its keys shift to the other. It takes about 4 minutes beside other tests.

`test_stopped_rings.py` starts the peers with their own command lines rather than with `cluster up`, which knows all its peers and so could hide a ring that waits for an operator.

## Support for peers of 0.4.0

It is gone, with two traps. Methods 35 and 36 keep their receivers, because 0.5.0 chooses them by recorded versions, which say 4 after it opens old data. I also removed the refusal of
writes from an older coordinator, as if it were specific to 0.4.0. Two tests showed that it is the general rule for any upgraded ring, and it now compares with the current version.

A directory becomes format 4 at its first start. 0.5.0 delayed that until the whole group had upgraded, so that a peer could return. Keeping that would need two storage engines, once segment files exist.

## Kernel arguments

With `TOPICRING_CHECK_KERNELS`, which the tests set, a bound kernel compares each argument's dtype, dimensions, contiguity, alignment and writability with those of its example.
A writable array may replace a read-only example, but not the reverse. The existing callers all passed. It stays off in production: binding exists to save a dispatch of a few microseconds, and the check is
several Python calls for each argument. Its cost was not measured.

## Verifying the log without blocking appends

The periodic verification closed and reopened the log under the append lock, and read every entry.

| Option | Result |
|---|---|
| Read the entries in slices, each under the lock | Loses SQLite's integrity check, which cannot be sliced, so a damaged pointer map would first show at the next start. Not built. |
| A second ordinary connection | SQLite up to 3.51.2 has a race between two connections that reset one WAL. Rejected. |
| Copy the file into memory | Needs memory of the log's size. Not built. |
| Checkpoint, defer further checkpoints, and read the database file as immutable (chosen) | The reader takes no lock and never opens the WAL. Appends wait only for the checkpoint. |

The longest append during a verification, as the median of 7, in 3 alternating runs on a busy machine:

| Log | 0.5.0 | Now |
|---|---|---|
| 20,000 entries, 5 MB | 121 ms (115 to 122) | 3.8 ms (2.3 to 4.1) |
| 400 entries, 40 MB | 63 ms (63 to 67) | 2.5 ms (2.3 to 3.8) |

The price: while the disk is too full for the checkpoint, the log is not verified. The snapshot still is.

## Other assumptions about the OS

| Assumption | Change |
|---|---|
| Headroom is `memory.max` minus anonymous memory | It also respects `memory.high`, and counts mapped files, as `--max-memory` does. |
| A request's age includes every pause | The loop's clock and the kernel's age of a connection both stop during a suspend. A write that may have arrived before one is now aged by its duration. Tested with a stepped clock, not a real suspend. |
| A niced thread yields to the host's event loops | It does so only within its scheduling group. No process can change that from inside a container, so only the docstring changed. |
| pyarrow's private attributes are stable from version 20 | CI repeats the Parquet tests on the lowest supported version. |

## The cost of these changes and of the fixes of the losses

`topicring bench` with 100 peers, 1,250,000 rows and peak load, in 3 alternating runs on an idle 32-core machine. The figures are medians, with ranges. No checked answer was wrong.

| | 0.5.0 | Commit dce63c2c |
|---|---|---|
| Query p99, ms | 5.95 (5.86 to 6.50) | 5.95 (5.89 to 6.11) |
| Write p99, ms | 11.1 (10.9 to 11.8) | 11.2 (10.9 to 11.5) |
| Load, thousand rows a second | 111 (108 to 145) | 122 (112 to 133) |
| The same, with rebalancing | 71 (68 to 77) | 61 (56 to 73) |

The ring took 11 and 12 s to settle in two of the later runs, against at most 7.6 s. The cause was not examined.
