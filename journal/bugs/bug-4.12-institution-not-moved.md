# An institution's `renew` left it on the old root

**Found by** a model testing trust.

**Symptom.** `renew` succeeded during a replacement, and after `--finish` the institution could not revoke.

**Cause.** It took its new certificate only from one of its own peers.

**Fix.** During a replacement, peers hold the institutions' certificates in a gossip set. `renew` fails if it finds none, and deposits the old one, from which the administrator learns the key. Putting them in the root update was rejected: every credentials file would keep 700 bytes for each institution.

**Cost and limits.** A new method and set. An institution without peers that 0.4.0 admitted needs a second `replace-root` and `renew`, since only a digest of its key was recorded.

**Test.** `tests/integration/test_trust_changes.py`.
