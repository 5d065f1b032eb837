# 10.127: `replace-root --finish` locked out an institution that had not run `renew`

**Found by** an independent tester's script.

**Symptom.** `--finish` succeeded without `--force`. The institution's `renew` and `revoke` then failed in the handshake.

**Cause.** An institution counted as moved once a peer held its new certificate, which the administrator's own first run puts there.

**Fix.** The institution's `renew` adds a receipt for the new root to its revocation list, which only it can sign and which peers of every release store. `--finish` requires it. That replaces the check for certificates issued in the same run.

**Test.** `test_finish_waits_until_each_institution_has_fetched_the_new_root`.
