# A restored directory reissued a peer without its institution

**Found by** a model testing the fixes of trust.

**Symptom.** `issue-peer --overwrite` from a backup that predates the peer wrote a certificate without an institution, which `revoke --institution` does not cover.

**Cause.** The overwritten file was read only for a name in `issued.jsonl`.

**Fix.** It is read whenever the directory records no institution for the name, if it is of this exchange.

**Cost and limits.** With neither a record nor that file, the name counts as new.

**Test.** `tests/unit/cli/test_admin.py`.

**Retested.** A backup also kept the institution of a peer that 0.4.0 had issued.
