# 10.132: a founder deleted unreadable rows that the grant did not state

**Found by** an independent tester's script, before any release had the bug.

**Symptom.** `recover` ran on a peer of release 0.6, whose plan shows no damage. The upgraded founder deleted 2 unreadable rows, and the command exited with 0.

**Cause.** Only the peer that runs `recover` compared the damage with the grant.

**Fix.** The founder refuses its takeover if it would delete more rows than the grant states for it, or any for a takeover from release 0.6.

**Limits.** A peer that only exports its copy to another new owner gets no grant. Since bug 10.149, the fence bounds its loss.

**Test.** `test_founder_deletes_no_row_that_the_grant_does_not_state`.
