# 10.125: a replaced ring forgot the institutions' changed limits

**Found by** an independent tester's script.

**Symptom.** After a restore, a `sync` failed at a limit that the administrator had raised long before.

**Cause.** Changed limits live in a gossip set, and `bootstrap` delivered only the revocations.

**Fix.** `bootstrap` delivers the limits to each founder too.

**Test.** `test_new_ring_has_the_changed_limits_of_institutions`.
