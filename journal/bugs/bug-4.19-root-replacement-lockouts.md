# A root replacement locked out peers and backups

**Found by** a model testing trust.

**Symptom.** A peer without a group was not renewed, a backup from between the steps could reach no peer, and a stopped peer of a 0.3.0 exchange could not return.

**Cause.** Peers were found only in range records. Commands signed with the previous key. A 0.3.0 root rejects a cross-certificate until it is reissued.

**Fix.** Each visited peer reports its links to peers outside the map. Commands use the new key with its cross-certificate. A 0.3.0 root is first reissued on all peers. A first version refused `--finish` for every issued peer that it could not find, but so each peer that had ever left blocked it; such peers are now only named.

**Cost and limits.** A peer that is in no record and linked to nobody still needs new credentials.

**Test.** `tests/integration/test_trust_changes.py`.

**Retested.** In two replacements in a row, a stopped peer blocked `--finish` until it returned, and a backup from between the steps worked until the next replacement.
