# An unsaved renewal counted as done

**Found by** a model testing trust.

**Symptom.** After a full disk, the next `renew` succeeded, and the peer later refused to start with an expired certificate.

**Cause.** The certificate was installed in memory, and nothing repeated the save.

**Fix.** The peer repeats it, and reports its state to a command only once it is saved.

**Cost and limits.** None.

**Test.** `tests/integration/test_trust_changes.py`.
