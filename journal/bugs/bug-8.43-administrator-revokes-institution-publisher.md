# The administrator's revocation missed an institution's tokens

**Found by** a model testing the fixes of revocation.

**Symptom.** `revoke --publisher x@polar --force` reported that the peer enforced it, and the publisher's token still wrote.

**Cause.** The entry covered only tokens that the revoking authority had issued. Release 0.4.0 refused the command.

**Fix.** The administrator also adds an entry for the institution that can issue this name. An institution still revokes only its own tokens.

**Cost and limits.** The institution's new tokens for that publisher work only after its `renew` or `revoke --via`.

**Second fix.** A backup that had tokens for a plain name, and predated the admission of an institution of that name, covered only the administrator's. The institution's entry is now always added.
That alone would refuse the tokens of an institution that later takes a revoked publisher's name, so its first admission carries the entries. Both cases held on 3 real peers.
Only that admission has format 2, which 0.4.0 refuses; 0.4.0 could issue no valid token for the name anyway. After a repeated admission file, or one from a copy without the revocation, the institution needs `revoke --via` first, as the token's error says.

**Test.** `tests/unit/trust/test_revocation.py`.

**Tried again** by another model, on 5 real peers. An institution took a revoked publisher's name, and its tokens worked. After a root replacement, a copy of the administrator's directory revoked that name alone, and new tokens worked after the institution's `renew`.
