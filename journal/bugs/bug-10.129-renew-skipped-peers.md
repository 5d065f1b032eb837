# 10.129: `renew` skipped workers and gateways, and a worker preferred a retired root

**Found by** an independent tester's scripts.

**Symptom.** `renew` exited with 0 without renewing workers that hold no range, or a gateway that was linked to the second `--via`. Behind a NAT without hairpinning it reached none of its own peers. A worker that returned after a root replacement was refused by every peer.

**Cause.** The command found only peers that records or links name, at their advertised addresses, and ignored the peers that it could not ask. A worker read the first one's renewal only at its start, and chose by the leaf's expiry, which a new root does not change.

**Fix.** A worker reads the first one's `renewal.json` every 3 s, and prefers the newest root, and then the later expiry. If a due name is missing, the command asks every `--via` at its given address, and exits with 1 unless every peer has answered. An institution's command also dials its own peers' private addresses.

**Cost.** A peer that is gone but not revoked makes `renew` fail while it is due and some peer is down.

**Test.** Two tests of workers in `tests/unit/server/test_tls_contexts.py`, `test_renew_asks_every_via_for_a_missing_peer_and_fails_if_some_peer_is_silent`, and the last test of `tests/unit/transport/test_nat.py`.
