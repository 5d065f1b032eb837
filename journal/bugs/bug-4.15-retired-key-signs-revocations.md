# A retired key could still sign revocations

**Found by** a model reading the journal.

**Symptom.** In a unit test, a list that the old key signed after `--finish` was enforced.

**Cause.** Old lists had to stay valid, and nothing told them from new ones.

**Fix.** The retirement, which the new key signs, contains all that was revoked until then, and peers refuse lists of the keys that it retires. A list of the new key also displaces the old ones from gossip.

**Cost and limits.** Credentials files grow by that list. Peers of 0.4.0 ignore it until they are upgraded.

**Second fix.** The list was omitted in a ring with a 0.4.0 peer, a precaution from when 0.4.0 refused its format. It is now always included. A root was retired on 3 real peers, 2 of them of 0.4.0.
`renew` and `revoke` of 0.4.0 kept working. After the upgrade, earlier revocations held, and a peer ignored a new list of the old key.

**Open.** A retirement that 0.4.0's command signed has no list, and an expected failure shows it. Take two runs: the old key signs a list before that retirement, or signs the same list after it.
A peer that missed the list receives the same bytes in both, and must enforce them in the first. Only a further statement of the new key separates the runs, and the next replacement is one.
Having `renew` sign it was rejected without a trial: two copies of the directory, each on a daily timer, could sign rival updates with one sequence number.

**Test.** `tests/unit/trust/test_revocation.py`.

**Retested.** After each of two replacements, a backup with the old key could not deliver a revocation, and earlier ones held after a restart of all peers and on a new one.

Another model stopped a peer during `--finish`. After its restart it enforced an institution's and the administrator's earlier revocations, and accepted the other tokens.

**Closed.** Such a key's lists must stay in force, so every peer reports the fault `retired_key` until the next replacement has finished. The expected failure became a test of that replacement, and `test_status_demands_a_replacement_after_a_retirement_without_a_list` checks the warning.
