# 8.172: a handoff's room check ignored deduplication records

- **Found by** a model testing rebalancing, which suspected it. Another reproduced it in the simulator, not on real peers.
- **Symptom.** A range with few rows and many recent writes merged into a group with small disks. All 5 voters of that group were then within their reserve, where a range refuses registrations.
- **Cause.** [The check](bug-5.8-merge-beyond-capacity.md) used the range's published size, which covers only descriptors. The records move too, and the reserve counts them.
- **Fix.** The source adds its records: all for a whole range, and otherwise the share of the rows that move.
- **Cost.** Such a handoff waits until the records expire, about 2 minutes after the writes.
- **Limits.** For part of a range, the share is an estimate; each stage is still checked as a write is. The check that the source's own voters could copy the merged range
  omits the target's records, which are not published.
- **Test.** `tests/simulation/test_record_capacity.py`.
- **Attempt to break it.** On 10 real peers, a range with 600,000 rows of records lost 2 voters beside a group with 64 MiB disks. The merge was refused for lack of room, and ran 100 s after the last batch.
  No peer used its reserve, and the target refused no registration.
