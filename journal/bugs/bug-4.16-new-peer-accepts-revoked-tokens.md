# A new peer or ring accepted revoked tokens

**Found by** a model reading the journal.

**Symptom.** A ring that was founded again accepted a token that its directory had revoked.

**Cause.** The list arrived only by gossip or with the next `revoke` or `renew`, and writes did not wait for it.

**Fix.** After a start, a write waits until a voter has sent its sets. Root updates are merged before the lists that need them. `bootstrap` delivers the directory's list first.

**Cost and limits.** The first write after a start may take one more round trip.

**Test.** `tests/simulation/test_stored_gossip.py`, `tests/unit/http/test_authentication.py` and `tests/integration/test_trust_changes.py`.
