# 10.82: clients' rows on a slow link cost a range its leader

- **Found by** independent testers' scripts, on 5 peers with 10 Mbit/s links and no fault. Retried batches of 50 rows at 3 times the capacity stopped all commits.
  One default `import` of 6 KB rows changed the leader 2 or 3 times a minute. One default `register_many` ended with 17,000 of 20,000 rows unknown.
- **Cause.** A follower's acknowledgements and votes waited behind up to 32 MiB of the rows that it forwarded, which were sent even after their calls had expired.
  Only the leader refused, after the rows had crossed the link. The one check before that applied from 64 rows on, whatever their bytes. A leader's window also kept the size that a fast link had given it.
- **Fix.** Links have a send queue that Raft's frames bypass, and entry peers and relays admit bytes. See [the design](../link-flow-control.md).
- **Tests.** `tests/unit/transport/test_flow_control.py`, `tests/unit/replica/test_write_admission.py`, `test_retries_cost_neither_the_leader_nor_the_capacity`.
