# A retired key could still sign revocations

**Found by** a model reading the journal.

**Symptom.** In a unit test, a list that the old key signed after `--finish` was enforced.

**Cause.** Old lists had to stay valid, and nothing told them from new ones.

**Fix.** The retirement, which the new key signs, contains all that was revoked until then, and peers refuse lists of the keys that it retires. A list of the new key also displaces the old ones from gossip.

**Cost and limits.** Credentials files grow by that list. A retirement in a ring with a 0.4.0 peer has none, so its keys keep this power until the next replacement. An expected failure shows that remainder; no fix was tried.

**Test.** `tests/unit/trust/test_revocation.py`.

**Retested.** After each of two replacements, a backup with the old key could not deliver a revocation, and earlier ones held after a restart of all peers and on a new one.
