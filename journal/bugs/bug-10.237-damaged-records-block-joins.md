# 10.237: no peer could join if every member's deduplication records were damaged (partly open)

- **Found by** an audit, with a fault beyond the fault model: see [damaged records](../damaged-records.md).
- **Symptom.** The rows are intact, but a joiner got no copy until later writes had evicted those records, which in a quiet range is never. A member that restarts quarantines its copy.
- **Cause.** No member can repair the file, and members without those records would apply one log differently.
- **Fix.** A leader with such a file logs a `FullEviction` once those records are 120 s old. It also evicts below the soft limits, so each member's next checkpoint drops the file. A retry of an evicted request gets `request_expired`, as after any eviction.
- **Remains.** A member that restarts before that, or before anything has read the damaged block, still quarantines its copy. If most do, the range needs `recover`. A group with a member of 0.6.0 logs no such command.
- **Also remains.** The leader must first know of its damage, and a transfer does not tell it: only the joiner verifies the checksum. A tester's script showed that on real peers; the tests had reported the damage themselves.
  So the joiner waits for the periodic check of files, whose first pass after a start takes about 30 minutes, and each later one up to 6 hours.
  A sender could verify a file that one member requests twice. That is not tried: it must not delay the parts, or a slow disk would stall and repeat the transfer.
- **Tests.** `test_peer_joins_a_range_whose_members_all_have_damaged_deduplication_records`, and the expected failures `test_joiner_does_not_wait_for_the_scrub_to_find_damaged_deduplication_records` and `test_members_restart_before_their_damaged_deduplication_records_are_evicted`.
