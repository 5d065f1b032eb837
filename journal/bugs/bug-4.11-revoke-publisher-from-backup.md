# `revoke --publisher` from a backup missed a token

**Found by** a model reading the journal.

**Symptom.** The command succeeded, and a token that was issued after the backup still wrote.

**Cause.** It revoked the token ids in that copy's log.

**Fix.** It also adds a random entry for the publisher. A token carries the count and a digest of the entries that its directory knew, and is refused if a peer knows more or others. An issue time was rejected, because a copy with a fast clock would issue tokens that escape. The entry has the form of a token id, so 0.4.0 peers forward it.

**Cost and limits.** A copy must learn of the revocation before it issues that publisher a working token. 0.4.0 peers do not enforce the entry.

**Test.** `tests/unit/trust/test_revocation.py`.
