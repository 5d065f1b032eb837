# Deletion by source

**Problem.** A deletion by source lists, then deletes. Deduplication records are per (request, key), so a
delayed copy would list a descriptor that was registered since, find no record of it, and delete it.

| Option | Verdict |
|---|---|
| A registration time on every row | Changes the stored format and every row's size, and orders writes by clients' clocks. |
| Spare keys that have a newer registration record | No stored field, but the same clocks, a scan of all records, and a new log command. |
| A "done" record in each range | Records move with their keys, so one half of a split range would lose it. |
| One record per listed key, then a seal | A repeat could finish the work, but records can be read only by writing them, so a second delayed copy would trust the first one's. |
| **One record with the digest of the listing** | Chosen. It is an ordinary deletion that matches nothing: no new command or format. |

None but the last was built, and none was timed.

**Costs.** One more replicated write. A repeat whose listing has changed cannot finish the first attempt's work, so a
partial deletion continues under a new key. Without `except`, the guard key is a hash of the request id; if its range is
unreachable, the request deletes nothing, even in healthy ranges.

The guard does not stop a *first* copy that arrives late. For updates, the check that `except` still exists does, once
the later update has finished. The Python clients also cancel the key before they register the source again.

The digest proved too weak: see [2.1](bugs/bug-2.1-overlapping-updates.md) and [2.3](bugs/bug-2.3-source-deletion-repeat.md).

# The OpenAPI description

Schemathesis 4.32 ran against 15 real peers. It found two faults that the validator and `tsc` had not: a tuple's
`prefixItems`, which it cannot load, and `/v1/descriptors/ids` accepting an empty publisher. What it still reports, JSON
Schema cannot express or the API intends:

- An `Idempotency-Key` from the far future, an invented `cursor`, and `timeout_ms=1`, which gives 503 or 504.
- An invalid query in a batch, which fails by itself under status 207.
- `"k": 894.0`, which is an integer in JSON Schema but not in msgspec.
