# 8.65: `revoke --publisher` missed a token from a directory with undelivered revocations

- **Found by** a model testing trust.
- **Symptom.** An institution's revocation failed twice, and it issued a token. The administrator's later revocation succeeded, and that token still wrote.
- **Cause.** [The first fix](bug-4.11-revoke-publisher-from-backup.md) accepted any token that counted more revocations than the peer knew, although they could be other ones.
- **Fix.** A token lists the ids of its publisher's newest 16 revocations, and a digest of the older ones. A peer requires all of its own among them. Listing all would exceed a token's length after about 100.
- **Cost.** A token grows by about 30 characters for each listed id. One whose directory has over 16 undelivered revocations of that publisher can be refused until they arrive.
- **Test.** `test_undelivered_revocations_do_not_protect_a_token_from_another` in `tests/unit/trust/test_revocation.py`.
