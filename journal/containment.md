# Containing one institution's mistakes

## Problem

Only the entry peer checked a token, so any admitted peer could replace or delete any row. An institution could issue itself a token
without a quota for 100 years. Nothing compared replicas, so a member with a wrong row served it as exact.
The three checks below stop mistakes. Stopping lies would need rows that their publishers sign.

## The leader verifies each write's token

| Choice | Rejected | Reason |
|---|---|---|
| Check before the append | Check on apply | Members differ in clocks and revocations, and the token would be in the log. |
| Look for deduplication records only after a failed check | Look first | The lookup would be paid twice by every write. |
| Expiry by the voters' median clock | The leader's clock | One clock that is years ahead would stop the range. |
| A cache of 8,192 tokens | The earlier 1,024 | A leader gets the tokens of all publishers, not only those of its own clients. |
| A write without a token is `unavailable` | `unauthenticated` | Its sender may only have an outdated map, which the retry refreshes. |
| A new command tag for the entry peer | A default field with `omit_defaults` | msgspec omits no defaults from an array, so release 0.5 would have exited. |

Checking only the publisher in each payload is not enough: a registration replaces whichever row has its id.

CPU of all 5 peers of one group, for writes through a follower with an institution's token of 1,217 bytes. A signal switched the token
and the check on and off in the running peers, alternately, on a shared machine. Each figure is the median ratio of paired rounds, with its standard error.

| Write | Without | Recomputing every id | Recomputing at most 16 ids of a write |
|---|---|---|---|
| Single row (60 pairs) | 3.2 ms | -0.3% ± 0.9 | +2.4% ± 0.9 |
| Bulk, short payloads (30 pairs) | 46 µs a row | +5.8% ± 3.0 | +0.8% ± 2.8 |
| Bulk, 600-byte metadata (20 pairs) | 86 µs a row | +3.3% ± 2.2 | -1.0% ± 3.3 |

The two columns are separate runs, and a single row takes the same path in both, so its figures show the spread.
The guess was that every id would fit the budget of 3%. It did not: by itself the check took 1.4 and 3.0 µs a row, and now takes 0.19 and 0.33.
A bug that computes ids wrongly does so for many rows, so a sample finds it. Every row's publisher is still checked.
That argument missed a bug that affects one row, so every id is now recomputed ([10.120](bugs/bug-10.120-ids-were-sampled.md)).

## Limits in the admission certificate

A token carries the certificate of the day on which it was issued. Limits read from it would leave a 100-year token unbounded for ever, and
a raised limit would need new tokens. So the limits have a revision, and peers gossip each institution's newest certificate, in the set that a
root replacement already used. That costs each peer about 800 bytes and one signature check at its start for each institution that has limits.
Keeping the newest one only at the account's leader would lose it at the next election.

The descriptor limit is one more [quota account](quotas.md). Two of that mechanism's rules broke the bound of 5 s:

| Rule | Failure | Change |
|---|---|---|
| A small write does not wait for its charge, until that coordinator sees a refusal | Each peer admits one more write, however late | For an institution, it waits unless a charge was accepted in the last second. |
| A count replaces the charges before it | It erases the rows still in flight: four overlapping batches of 300 left an account of 300 for 1,200 rows | A count at the quota is repeated by the first charge 3 s later, also for publishers. |

The peer limit is checked by the leader that admits a peer, against its map. A check in the handshake has no global count. `issue-peer` only warns, because its
directory cannot know which peers have left. No member is removed for the limit, because lowering a number must not cost a range its majority.
A new peer may be the only holder of its institution's certificate, so the leader compares shared sets with it first.
The first version admitted the peer also if that comparison timed out, and did not count a joiner between the plan of its entry and the append.
Two first joiners then both got in. The comparison is now required, and a joiner counts for every limit until its entry is applied.

## Row checks

| Option | Assessment |
|---|---|
| Compare the stored 32-bit checksums, as a handoff does | Free, but they omit vectors, and a merge copies them beside the rows that it may garble. |
| Sum a hash of each row | Needs a kernel, or a Python call for each row. |
| **Stream four columns, in key order, into XXH3** | Independent of segments and pages, with existing kernels. 0.4 to 1 ms for each MiB in memory. |
| Each member asks all voters | 100 calls in a group of 20, some over links that do not exist. |
| The leader sends the majority's hash as a message | Misses the members that lag or restart. |
| **The leader logs the majority's hash** | 4 calls and 2 entries. A member compares whenever it gets there, also the leader itself. |

A check that is an ordinary command would have been harmful. The rules for forks and old copies ask whether a log has any command that the other lacks,
so an idle fork would have become a dispute for an operator after one period. The two entries therefore have a prefix that the Raft log ignores for that purpose.

The check does not follow the file scrub's
position, because members scrub different files at different times, and a capture that lasted for a whole pass would keep replaced segments for hours.

The first period, 2 minutes for each MiB, assumed the speed in memory. With 97 MiB of compressed payloads in files, a check took each of 5 peers 695, 759 and 695 ms
of CPU, or 7 ms for each MiB. The period is now 5 minutes for each MiB, and checks start after three quarters of it. That range then adds 2.6 ms a minute to the
80 to 140 of an idle peer. Hashing the stored digests of cold payloads would be cheaper, but would miss a merge or a dictionary that garbles them.

While that range was hashed, with all peers on 4 shared cores, the median query took 2.2, 1.9 and 1.7 ms, against 2.4, 1.7 and 1.8 between checks.
The 99th percentile was 18, 9.8 and 2.9 ms, against 13, 5.1 and 3.0, as other load ended. So a busy host may have a longer tail for the minute of a check.

False alarms: none in 36,000 comparisons of 144 simulated runs, with a period of 3 s, 2,500 handoff steps, and each kind of recovery and rollback.
The simulator has no stored data of earlier releases. So 10 real peers of release 0.5.0 were upgraded one at a time under writes, and none was blamed.
A row was then changed in both leaders. They stopped after 2.6 s, and were ready again after 9 s, with no failed write.
