# 10.58: a proxy in another network namespace could pass for a direct connection

- **Found by** reasoning about the [connection id](../connection-id.md). It needs equal addresses and ports, and was never observed.
- **Symptom.** The refusal of a write that such a proxy had resent would count as final.
- **Cause.** Over plain HTTP, the id hashes socket addresses, which are unique only within one namespace.
- **Fix.** The peer also sends `Topicring-Network`, a hash of its boot id and namespace, which the client compares with its own. Changing the id itself would have cost every client of 0.6.0 its proof. A peer of 0.6.0 sends no such header, and is trusted as before.
- **Test.** `test_equal_addresses_in_another_network_namespace_prove_nothing`, which substitutes the header.
