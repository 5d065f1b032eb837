# 10.237: no peer can join if every member's deduplication records are damaged (open)

- **Found by** an audit, with a fault beyond the fault model: see [damaged records](../damaged-records.md).
- **Symptom.** The rows are intact, but a joiner gets no copy until later writes have evicted those records. A member that restarts quarantines its copy.
- **Cause.** No member can repair the file, and members without those records would apply one log differently.
- **Fix.** None yet. A log command could evict the records while a majority runs.
- **Test.** `test_peer_joins_a_range_whose_members_all_have_damaged_deduplication_records`, an expected failure. It passes if one member is intact, and leaves out the restarts.
