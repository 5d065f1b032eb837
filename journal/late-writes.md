# Late writes and reused request ids

## Problem

Deduplication protects only a write that was applied once. On 5 real peers of 0.3.0, 20 registrations
waited in the socket of a paused peer, the descriptors were deleted through another, and all 20 came back
when the first resumed. A request that a proxy held and released did the same. Separately, a reused
`Idempotency-Key` with other metadata got 200 and wrote nothing.

## What each change gains

| Change | Case | 0.3.0 | After |
|---|---|---|---|
| The entry peer reads the TCP state before each attempt | Paused peer, client has closed | 20 of 20 back | 0 |
| The deadline counts from the kernel's receipt of the last byte | Paused peer, connection still open | 20 of 20 back | 0 |
| The client cancels the earlier key | A proxy holds the request, and its connection stays open | Back | Absent |
| The leader checks a wall clock deadline | 2 s of delay after the entry peer (simulator) | Not run | Not applied |
| A digest in each record | Same key, other metadata | 200 | 400 |

## Options that were not built

These were rejected by reasoning, not by measurement.

- **aiohttp's handler cancellation.** After a pause the loop delivers the request before the end of the
  connection, so the write is sent first. One `getsockopt(TCP_INFO)` gives both the state and the age.
- **A deadline by the link's monotonic clock samples.** A sender whose clock stopped would look late until
  the samples were renewed. With wall clocks, a leader that is ahead refuses once and reports its time, and
  the coordinator repeats with that offset. Skew then costs a round trip, or weakens the check, but never
  blocks a write.
- **Settling by repeating the earlier write.** It would apply, minutes later, a write that the caller has
  given up, perhaps over another client's. It would also make every later write depend on the earlier one's
  range, because a client cannot compute ids. Hence `/v1/descriptors/ids` and `/cancel`.
- **A header that lists superseded keys.** It needs no further request, but every later write would store a
  record for each listed key, and 1,000 unknown writes do not fit a header.
- **One digest for the whole body.** The released client retries only a batch's failed rows under the same key.

## Traps

- Records grew from 49 to 56 bytes a row. With limits in bytes, a replay of an old log would evict other
  records than the original run, and so expire other writes. The limits are now in rows, at the same values.
- The halves of a batch that got 413 need new keys: a descriptor that occurs in both would conflict with itself.
- A compatibility test "repeated" stored requests with dummy payloads. That is now a conflict wherever the
  record is rebuilt from the log.
