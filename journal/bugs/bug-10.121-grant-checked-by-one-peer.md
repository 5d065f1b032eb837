# 10.121: only the operator's own peer checked a recovery's grant

**Found by** a model that compared the manual with the code.

**Symptom.** In the simulator, a peer whose own check was disabled published a fence, and other peers founded or extended groups for it. The manual said that no operator can do that.

**Cause.** The grant never left the peer that ran `recover`.

**Fix.** The grant goes to every surveyed peer with the fence, in a call that changes nothing, and to each new owner with its takeover. Each verifies the signature and the scope. The sender adds its root updates, so a peer that has missed a new root does not block the run.

| Rejected | Reason |
|---|---|
| Keep the grant in the fence, and check it on every receipt | Grants expire, roots are retired, and stored fences have none. A peer that ignored such a fence would serve stale answers. |
| Check in the call that publishes | One peer could accept and spread a fence that another refuses, and a fence cannot be withdrawn. |
| Expiry by each receiver's clock | One wrong clock would block a recovery. The survey's median counts. |

**Cost and limits.** One more call to each surveyed peer. A takeover from release 0.6 is accepted as before. A peer that lies can still gossip a fence, which stops ranges, but no other peer takes keys over for it.

**Test.** `tests/simulation/test_grant_checks.py`, the last test of `tests/unit/trust/test_recovery_grant.py`, and `test_fence_outlasts_the_root_that_granted_it`.
