# 10.131: revoked voters that no informed peer reaches keep serving (partly open)

**Found by** a model reading the limits of bug 1.10.

**Symptom.** Three revoked voters that are cut off from the ring acknowledge writes that it never gets. Revoking them takes `--force`.

**Cause.** They learn of it only from another peer's hello.

**Fix.** `revoke` now also hands the list to the revoked voters themselves, so they stop if the administrator reaches them although the ring does not. It names those that did not answer.

**What stays open.** If nobody reaches them, they receive the same messages as a majority in a partition without a revocation, which must keep serving. Two ways to separate the runs were considered, and not built:

| Option | Why not |
|---|---|
| A group serves only while it hears from another | A ring of one range has no other, and a partition would stop healthy ranges. |
| Certificates that last minutes | The issuers' directories would have to be online, and would become a master. |

**An attempt that failed.** A leader refused writes unless it reached 3 other members, one more than the revoked ones could supply. They then refused a write 5 s after the partition began.
But so did 3 healthy voters beside 2 stopped ones (`test_trusted_majority_serves_after_a_power_cut`), which the promises require to serve. The write of the test below was still acknowledged, because silence takes 2.5 s to show, and 4 revoked members would pass the rule.
Any such rule fails the same way: the administrator signs offline, so the revoked voters' inputs are equal with and without the revocation.

**Test.** `test_revoked_voters_that_no_informed_peer_reaches_are_told_by_the_command`, and an expected failure in `tests/simulation/test_revoked_majority.py`.
