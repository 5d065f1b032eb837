# What a deduplication record holds, and for how long

**Problem.** A delayed copy of a registration must not undo a later deletion, also after the key
has moved to another group. Records must be bounded, and a bulk load creates 250,000 a second.

**Record contents**, compared by arithmetic.

| Option | Bytes per row | Flaw |
|---|---|---|
| One Python object per (request, key) | about 200 | A Python operation per row on every replica |
| The key's 16-byte digest, packed per request | 17 | Cannot be filtered by interval, so a handoff copies all records. Rebalancing a load of 12.5M rows could spread 212 MB to every group |
| The whole key and its outcome, packed per request | 49 | Adds about a quarter to the memory of freshly loaded rows, until eviction |

The digest was the first choice, until the handoff was written. The whole key won.

**Eviction.** A count limit alone was the first plan. At 262,144 rows, 32 concurrent batches of
10,000 into one range would raise the floor above requests that are still on their first attempt.
A time limit by the leader's clock fails differently: one forward jump raises the floor into the
future, and the range refuses every write from then on. So there are two limits. Above the soft one
(4,096 requests or 1 MiB), records are evicted once they are 120 s older than the write being
applied. Above the hard one (262,144 requests or 128 MiB), any are.

**One floor was still wrong.** It rose only to the issue time of an evicted record, and the leader
refuses ids over 60 s ahead of its clock. But a peer issues the id of a request that has none, and
a publisher may run on a peer's host, so one fast clock can pass its own check. After 2 minutes of
such writes the floor was in the future, and correcting the clock made the range refuse every write;
handoffs spread the floor to other ranges. A unit test with a skew of one day reproduced it. The
history now keeps up to 16 evicted time spans, so the time between the last correct id and the first
skewed one stays writable. Checking ids against the median clock of the voters would keep such ids
out altogether; it needs wall times in the replication protocol, and was only reasoned about.

The limits of this design later capped a range's write rate: see [record-runs.md](record-runs.md).
