# 1.12: one host's clock counted twice

- **Found by** a model testing regions and clocks.
- **Symptom.** A host ran one peer with `--institution` and one without. After it and a second host were paused, a query returned a deleted descriptor.
- **Cause.** Readings were counted by the institution in the certificate alone.
- **Fix.** A coordinator takes one reading from each host. A leader counts all readings of a host for one institution, preferably that of a voter. Leases need voters on 5 hosts,
  and a leader turns them off in a stored configuration that has fewer.
- **Rejected.** Joining institutions that share a host into one would let two learners without an institution turn off a group's leases. Taking any readings with distinct
  hosts and institutions would let one learner displace two voters, so that a majority could not end a lease.
- **Exception.** While the voters themselves share hosts, the leader counts by institution, or it could never commit the entry that turns leases off.
- **Cost.** 5 institutions on fewer than 5 hosts get quorum reads. A reading carries its host.
- **Tests.** `test_peers_on_one_host_give_one_reading`, `test_members_of_several_institutions_on_one_host_count_as_one_clock`, `test_stored_lease_mode_of_voters_that_share_hosts_ends`.
