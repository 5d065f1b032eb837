# A malformed token caused an internal error

**Found by** a model testing trust.

**Symptom.** A token whose certificate had a wrongly typed name got 504 on a write and 500 on a query.

**Cause.** The library parses names on access, and raises errors that were not listed as decoding errors.

**Fix.** They are listed, with those of extensions.

**Cost and limits.** None.

**Test.** `tests/unit/http/test_authentication.py`.
