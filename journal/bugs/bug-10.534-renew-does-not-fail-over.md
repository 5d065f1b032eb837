# 10.534: `renew` did not try the next `--via` after a disk error

- **Found by** an independent tester's script, on real processes.
- **Symptom.** While the first `--via` peer could not write, no peer was renewed, and the error named none.
- **Cause.** The command chose its peer before the first call that needs a write.
- **Fix.** With several addresses, it makes such a call while it chooses. A peer that fails it is the last choice, because it still spreads what it receives. The error names the peer.
- **Also.** A gateway without a link was reported as "address must be HOST:PORT", because its address is empty. It is now named as a gateway.
- **Tests.** `test_renew_tries_the_next_via_if_a_peer_cannot_store_values` and `test_gateway_without_a_link_is_named_as_such`, in `tests/integration/test_trust_changes.py`.
