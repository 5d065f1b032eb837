# Successive revocations stopped a range

**Found by** a model testing trust.

**Symptom.** Revoking two institutions in a row, or one with a peer, left fewer than 3 voters without `--force`.

**Cause.** The guard ignored earlier revocations and `--peer`, and trusted a record that lags by seconds.

**Fix.** It counts only voters that no list covers and that answer a probe, applies to `--peer` too, and needs a map of all keys.

**Cost and limits.** `--peer` without `--via` now needs `--force`.

**Test.** `tests/integration/test_trust_changes.py`.
