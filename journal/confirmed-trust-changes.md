# A leader confirms the peer that receives a trust change

## Problem

After a restore, `revoke --via` a host that had returned with the replaced ring's data succeeded, and the ring in use still accepted the
token ([8.141](bugs/bug-8.141-revocation-via-replaced-ring.md)). Only the directory that had run `bootstrap` knew the replaced ring's id.

## Options

| Option | Result |
|---|---|
| Refuse every ring but the recorded one | Rejected earlier: it stops the daily `renew` of every other copy after a restore. |
| A new call by which a peer confirms its ring | Peers of 0.5.0 lack it, so the command would have to skip the check for them or fail. |
| The command calls a leader itself | Its host may reach only `--via`, and the reply would not show that this peer reaches the ring. |
| **`IS_CURRENT` to the peer; for one without a group, relayed by it to up to 4 leaders** | Both calls exist in protocol 5. It worked on 3 members and a peer without a group, all real processes of 0.5.0. |

The check runs when the session opens, so a refused `renew` or `replace-root` has issued nothing. It repeats for 10 s, because a
script may run the command during an election. A refusal therefore took 10.9 s (one run). `revoke` still saves its list first.
An unconfirmed session does not overwrite `ring.json`, which may name the newer ring.

## What went wrong

- The first test of a peer without a group gave it `--max-disk 16M` beside 10,000 rows of one repeated letter. It never reported that no
  range fits. 20,000 rows of random text do it.
- A test of a replaced ring that returns whole expected reads to fail as soon as the peer reported the replacement. They succeeded for
  3.2 s more (one run), which we attribute to its read lease.

## Limits

A replaced ring whose majority returns has a leader, and confirms its peers until its first contact with the new ring
([8.171](bugs/bug-8.171-empty-peer-joins-replaced-ring.md)). `--unconfirmed` is needed when the ring in use has no leader, and the refusal says so.

Tests: `tests/integration/test_incomplete_trust_changes.py`, and `test_commands_refuse_a_peer_of_the_replaced_ring`.
