# Root's `renew` took `authority.json` from its owner

**Found by** a model testing trust.

**Symptom.** The file then belonged to root, with mode 0600.

**Cause.** It was replaced by a new file.

**Fix.** Root gives that file and `revocations.jwt` to the owner of `authority.json`.

**Cost and limits.** None.

**Test.** `tests/unit/trust/test_revocation.py`.
