# 10.474: a leader hands over when reads fill its uplink

- **Found by** [the overload matrix](../overload-matrix.md): answers of 300 hits on links of 10 Mbit/s.
- **Symptom.** The leader handed over for `slow_uplink`, and told its operator to check its bandwidth.
- **Cause.** Longer round trips do not count while the uplink delivers 0.7 MiB/s. But that was measured only beside a backlog of entries, and only on the links to peers.
- **Fix.** Before a handover, the leader measures its links while it compares itself with its voters, and adds the responses to clients on other hosts.
- **Limit.** Responses through a proxy on the same host do not count.
- **Test.** `test_leader_stays_if_responses_to_clients_delay_its_uplink`.
