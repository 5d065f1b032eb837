# Revocations that accumulate, and peers that refuse

All four faults were reproduced on real processes of 0.3.0.

## Revocations

**Problem.** Gossip kept the list with the highest version. With one of 5 peers stopped, token A was revoked.
From a restored directory, B was revoked through that peer alone. Both lists had version 1, and 18 s after the
peers met, A wrote through 1 peer and B through 4.

| Option (only the last was built) | Assessment |
|---|---|
| Order lists by time or by hash | One list still replaces the other. |
| Each `revoke` signs only its new entries | Grows by a signature and a verification for each run, for ever. Changes `revocations.jwt`. |
| A version that sums hashes, as fences had | A peer with the higher sum ignores the other set until the other side has merged. |
| **A set of complete lists, less those that another includes** | Normally one list. Digests carry a hash of the set. |

Fences use the same sets. `revoke` also returned before the peer had written the list, so a crash of an isolated
peer lost it; the reply now waits for the disk.

An institution's list would be one more element. `RevocationSet.add_list` may then drop a list only for one of the
same signer, and `compute_union` must limit each list to what its signer issued.

## Refusals

**Problem.** To a revoked or expired peer, all others looked dead. Its `status` advised `recover`, which founded a
second owner of the range.

The first idea was to refuse `recover` after any refusal. Among thousands of peers one is always expired, and a
lost peer's address may serve something else. So a refusal counts only if it proves that the named peer runs, and
not if that peer is revoked or belongs to a live group. Three revoked voters of five would still have formed a
majority, so a peer that learns of its revocation closes every link. It learns again after each restart.

## Interrupted commands

After Ctrl-C, `leave` printed `Aborted!`, and the peer exited within 20 s. A message alone fails when the terminal
closes, so the peer cancels `leave` when the control connection ends. `recover` cannot be cancelled: its fence stops
the survivors, and only the takeover restarts them.
