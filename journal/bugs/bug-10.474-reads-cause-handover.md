# 10.474: a leader hands over when clients fill its link

- **Found by** [the overload matrix](../overload-matrix.md): answers of 300 hits, and a burst of bulk uploads, on links of 10 Mbit/s.
- **Symptom.** The leader handed over for `slow_uplink`, and told its operator to check its bandwidth.
- **Cause.** Longer round trips do not count while the uplink delivers 0.7 MiB/s. But that was measured only beside a backlog of entries, only on the links to peers, and only in one direction. A full downlink delays the followers' replies, so the uplink then delivers little.
- **Fix.** Before a handover, the leader measures its links while it compares itself with its voters, in both directions, and adds its traffic with clients on other hosts.
- **Limit.** Traffic through a proxy on the same host does not count.
- **Tests.** `test_leader_stays_if_responses_to_clients_delay_its_uplink` and `test_leader_stays_if_received_bytes_delay_its_replies`.
