# A founding ticket outside the exchange directory

## Problem

Two rings of one exchange accept the same tokens, and each calls its answers complete. `ring.json` stopped a second one only from a
directory that had reached the first ([8.18](bugs/bug-8.18-second-ring.md)). `init` advises a backup, and that backup has exactly the inputs of a
first `bootstrap`. `cluster up --exchange-dir` guessed from a list of data directories and mount points whether the earlier ring was
deleted, and took moved data for deleted. Two commands from two copies, for peers that no `--join` connects, both succeeded
([8.42](bugs/bug-8.42-concurrent-disjoint-bootstraps.md)).

## Options

| Option | Result |
|---|---|
| More evidence in the directory | A copy has it too. |
| Every first `bootstrap` needs `--first-ring` | Safe only while people read the option; every script would carry it, also into the second run. |
| A ticket outside the directory, spent once a leader exists | A command that is killed after the founders store the ring leaves a ring and a valid ticket. Two overlapping commands both see it. |
| **The ticket is spent, under a lock, as the attempt is recorded** | No founder knows the ring id before that. The unconfirmed record in `ring.json` then admits a repetition whose founders are all seen empty, so the ticket need not outlast the attempt. |

The first three were rejected by reasoning, without a trial. With the lock and the spending removed, the test of two overlapping
commands fails. A command that fails earlier, as on a port in use, keeps the ticket.

`--replace-ring` needs no ticket. It already declares that no peer has an earlier ring's data, and the documented restore runs it
from a backup that may predate the ring. `--first-ring` is refused only by a confirmed record, because an interrupted command must be
repeatable with its own options. A local cluster that creates its own exchange passes `--first-ring` itself, and so writes nothing to the home directory.

## Cost and limits

- An exchange of an earlier release that has no ring yet needs `--first-ring`, and so does a `bootstrap` on another host or as another user than `init`.
- After `cluster down --delete`, a new cluster of the same exchange needs `--replace-ring`. So does one whose `cluster up` failed in the
  moment between the record and the founders' replies. That replaces the 69 lines of `cluster/local_peers.py`.
- If the ring is founded on another host with `--first-ring`, the ticket stays valid on the host of `init`, until a `renew`, `revoke --via` or
  `replace-root` there reaches the ring. Nothing on that host differs from an exchange without a ring. The same holds for a ticket that is restored with a disk image; one that is restored as a file has another change time, and is refused.

Tests: `tests/integration/test_second_ring.py`, `tests/unit/trust/test_founding_ticket.py`.
