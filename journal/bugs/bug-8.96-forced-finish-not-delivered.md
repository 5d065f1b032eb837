# `--finish` misreported whether the old keys were retired

**Found by** a model testing the fixes of trust.

**Symptom.** With `--force` through an unjoined peer, it exited with 0 while old tokens still wrote. A repeat through a member delivered the retirement, but said that the keys stay valid.

**Cause.** `--force` skipped the only check of the peer at `--via`. The repeat's message ignored what it had delivered.

**Fix.** The command fails if that peer has no ring, and says how to deliver the saved retirement. A repeat says that the peer refuses all earlier keys.

**Cost and limits.** A repeat still exits with 1, because it [looks like a replacement that never began](bug-8.20-finish-without-replacement.md).

**Test.** `tests/integration/test_incomplete_trust_changes.py`.

**Retested.** With `--force` through an unjoined peer, the command failed as described, `renew` delivered the retirement, and a repeat with two `--via` reported it.
