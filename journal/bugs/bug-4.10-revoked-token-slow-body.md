# A revoked token wrote through an open request

**Found by** a model testing trust.

**Symptom.** A deletion whose ids arrived 40 s after `revoke` deleted 100 descriptors.

**Cause.** The token was verified only when the head arrived.

**Fix.** It is verified again after the body and the admission queue, which covers expiry and a retired root too.

**Cost and limits.** One more cached lookup for each write.

**Test.** `tests/unit/http/test_authentication.py`.
