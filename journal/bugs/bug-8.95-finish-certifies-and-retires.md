# `--finish` locked out an institution that had run `renew`

**Found by** a model testing the fixes of trust.

**Symptom.** An institution without peers ran `renew` between the two steps of `replace-root`. `--finish` exited with 0, and the institution could no longer revoke.

**Cause.** The directory has no current certificate of an institution that 0.4.0 admitted, or that an earlier replacement moved. Its `renew` then only deposits one. `--finish` certified it and retired the old root in the same run.

**Fix.** Without `--force`, a run that certifies an institution stops there and names it.

**Cost and limits.** One more run of `--finish`. The repeat does not verify that the institution has run `renew` again.

**Test.** `tests/integration/test_incomplete_trust_changes.py`.

**Retested.** An institution without peers that 0.4.0 had admitted could still revoke after two replacements in a row.
