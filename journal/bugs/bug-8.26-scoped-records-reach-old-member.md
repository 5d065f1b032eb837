# A handoff gave scoped records to an absent 0.4.0 member

**Found by** a model testing the fixes.

**Symptom.** That member returned, applied a repeated registration again, and served 10 deleted descriptors.

**Cause.** The [fix of cancellations](bug-4.6-cancel-other-publishers-write.md) took the target's version from the handoff's members, which omit absent ones.

**Fix.** The source uses the record in the target's reply to Reserve.

**Cost and limits.** None.

**Test.** `tests/unit/replica/test_request_scopes.py`.
