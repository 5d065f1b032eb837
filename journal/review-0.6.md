# A second reading of the last changes before release 0.6

A model that wrote none of them read the changes from 62d7b287 to bc7a76b4 that could break a promise, and every changed test.
It found no loss, wrong answer or ungated message.

## The code

| Change | Checked | Remaining risk |
|---|---|---|
| [Discarding a copy](discarded-copies.md) | By reading: membership changes, handoffs, recovery elections, surveys, a crash between its steps, restored directories, and a leader of 0.5.0. Its fuzzer passed 800 new seeds with at most 4 voters, and 266 discards. | An emptied voter detects no fork, and only a fence that names its group covers it. If the 3 later copies are lost during its download, `recover` has less to restore. Each takes more faults than the model allows. It has not run beside 0.5.0. |
| [Damaged records](damaged-records.md) | By reading | Of two equal logs, `recover` does not prefer the one with intact records, so it may omit a write that the other could replay. That too is beyond the model. |
| [Delegation](delegation.md) | By reading: each query option, freshness, versions, ring ids and the reply's size, which is at most about 2 MB | None found |
| Write holds, stop grants, peer limits, the TLS stream | By reading | A cast hides from mypy that `TlsTransport` is no `asyncio.Transport`. It has every method that the server calls today. |
| [9.52](bugs/bug-9.52-restored-voter-of-three-votes-twice.md) | By reading: either voter as the candidate, a fast clock, joint sets, and groups of 2 and 4 | The outage that its entry names |

The wire has two additions: method 111, which needs version 6, and a last field of `MemberReport`, which 0.5.0 ignores.

**The tests of the discard rule were too weak.** Of 26 mutations, each of one condition, 15 passed them. Three of those allow a stale read or a loss:
the position in a poll's reply, the member's own position in its poll, and the check before a campaign. The fuzzer models polls itself, so it never ran the first two.
New tests fail for 14. The last removes `needs_snapshot` from `can_discard_copy`, which the caller's `cannot_hold_copy` all but repeats.

## The changed tests

| Test | Verdict |
|---|---|
| Convergence accepts a surplus worker without a replica, and stops it before the later faults | Weaker, but the old check refused documented behaviour. It calls the product's `count_possible_groups`, so it misses an error there. The later faults never meet such a worker. |
| After rival recoveries under disk limits, the operator waits 60 s, and removes the quarantined copies of unready peers | **Weaker.** It removes redundant copies too, so it would hide a cleaner that keeps one. It also hides an outage: a peer without room beside a kept copy is not ready until an operator moves that copy. Its seed, 950357, passed without this change on two commits once the next one was applied. |
| The final disk limit counts field indexes | Higher limits, but the old ones were below the documented need. Without it, seed 950357 lacks 0.2 MiB of its reserve for good. |
| `hold_all_writes` holds for 0.4 s | Unchanged, but that was the longest hold, which is now 1 s. Seeds 1 to 12 pass with 1 s. |
| A requested commit notification reaches only the member that asked | As strict: the same 10 ms, and a new test asserts that the others are not woken |
| A reharvest may take 1.5 appends a second, instead of 1.3 | Weaker, by design: an append now leaves with each heartbeat. It hides no bug. |
| The deletion of an unreadable copy, the fuzzer's polls, the batching periods, the region rule of the balancer, and `--safe-to-stop` | As strict, for the new behaviour |
| The capacity of a congested link, writes during an election, the peer limit without `renew`, queries through gateways, and the fuzzer's intact majority | Stricter |
| The load experiments shuffle their hosts | No check changed. Earlier figures do not replay. |

All other edits of existing tests rename a variable, move an import or a fixture, or add a case.
