# A reissued peer lost its institution

**Found by** a model testing the operator's tools.

**Symptom.** After `issue-peer --overwrite` and a restart, it escaped `revoke --institution`.

**Cause.** The option defaulted to none, and the log did not record it.

**Fix.** The log records it, and it is the default. For a name that 0.4.0 issued, it comes from the file that is overwritten.

**Cost and limits.** Without that file, such a name needs `--institution`.

**Test.** `tests/unit/cli/test_admin.py`.
