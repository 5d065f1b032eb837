# A replacement from a backup ended an institution's tokens

**Found by** a model testing the operator's tools.

**Symptom.** All steps succeeded, and the token of an institution that was admitted after the backup got 401.

**Cause.** The retirement keeps only the institutions in that copy's log.

**Fix.** The institution's `renew` [deposits its certificate](bug-4.12-institution-not-moved.md), and `--finish` refuses until it is admitted again. It is not renewed automatically, since a thief of the old key could have admitted it.

`--finish` also asks every range for its publishers, and names those for which the directory has no token, institution or revocation on record.

**Cost and limits.** Without `--force`, `--finish` needs every range to answer, and also names a publisher whose descriptors an administrator token wrote.
A later publisher without descriptors is still not named: tokens are issued offline, so no peer need know of it. Nor is one whose recorded tokens have all expired,
since that would name every former publisher. An expected failure shows each.

**Why no fix exists.** Issuing a token changes only the issuing copy, and a stored descriptor has neither a token id nor a time. The backup and the stored data are therefore the same with and without the later token,
and a refusal in one case is a refusal in both. Counting only unexpired tokens as known was tried: it passed the second expected failure, and failed `test_former_publisher_does_not_block_a_replacement`.

**Later.** The refusal in both cases was chosen: a publisher with descriptors and only expired tokens is named until it gets a token or is revoked, which is one command for a former publisher.
An unused token of a publisher without descriptors remains unnamed.

**Test.** `tests/integration/test_trust_changes.py`.
