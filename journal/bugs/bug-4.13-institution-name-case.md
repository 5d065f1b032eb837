# A peer of `Polar` escaped the revocation of `polar`

**Found by** a model testing trust.

**Symptom.** `revoke` succeeded, and the peer stayed a member.

**Cause.** `issue-peer` accepted any case, and revocation compares exactly.

**Fix.** `issue-peer` refuses another spelling of an admitted or revoked name, and `revoke` adds the spellings in the log and the map. Ignoring case in the peers was rejected, because an upgrade could then revoke running peers.

**Cost and limits.** None.

**Test.** `tests/unit/cli/test_admin.py`.
