# A replacement from a backup ended an institution's tokens

**Found by** a model testing the operator's tools.

**Symptom.** All steps succeeded, and the token of an institution that was admitted after the backup got 401.

**Cause.** The retirement keeps only the institutions in that copy's log.

**Fix.** The institution's `renew` [deposits its certificate](bug-4.12-institution-not-moved.md), and `--finish` refuses until it is admitted again. It is not renewed automatically, since a thief of the old key could have admitted it.

**Cost and limits.** A publisher that the administrator added after the backup is still not named.

**Test.** `tests/integration/test_trust_changes.py`.
