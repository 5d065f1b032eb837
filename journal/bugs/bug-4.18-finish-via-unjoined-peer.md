# `--finish` through an unjoined peer locked the administrator out

**Found by** a model testing trust.

**Symptom.** It renewed 1 of 1 peers and deleted the old key, which the other 4 still needed.

**Cause.** An empty map passed for a ring of one peer.

**Fix.** The commands prefer a `--via` whose map covers all keys. Without one, `--finish` refuses and `renew` fails. `revoke` fails if its peer has no ring to spread the list to.

**Cost and limits.** None.

**Test.** `tests/integration/test_trust_changes.py`.
