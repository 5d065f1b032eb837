# The administrator's revocation missed an institution's tokens

**Found by** a model testing the fixes of revocation.

**Symptom.** `revoke --publisher x@polar --force` reported that the peer enforced it, and the publisher's token still wrote.

**Cause.** The entry covered only tokens that the revoking authority had issued. Release 0.4.0 refused the command.

**Fix.** The administrator also adds an entry for the institution that can issue this name. An institution still revokes only its own tokens.

**Cost and limits.** The institution's new tokens for that publisher work only after its `renew` or `revoke --via`. A backup that has tokens for a plain name, and predates the admission of an institution of that name, covers only the administrator's. An expected failure shows that remainder; no fix was tried.

**Test.** `tests/unit/trust/test_revocation.py`.
