# Storage layout

A write is acknowledged after three peers have synced it, so an append must be short and must never
wait for a snapshot of tens of megabytes. Damage must be detected, and told apart from a newer format
and from a full disk, because only damage may set a replica aside.

Only the chosen design was built and measured (`benchmarks/disk_writes.py`: 0.40 to 0.51 ms of CPU per
small append with the thread handoff, on an overloaded machine). The alternatives were reasoned about.

| Question | Rejected | Chosen |
|---|---|---|
| Where do snapshots go? | In the log's database: SQLite has one writer, so appends would wait. In a second database: every byte is written twice, and an immutable file needs no B-tree. | A plain file, made current by one small transaction |
| Where does the log's end go? | A metadata table: `BEGIN`, two writes and `COMMIT` per append, on two pages. Each statement retakes the GIL from a busy event loop, which can take 5 ms. | A trailer row after the last entry, overwritten by the same `INSERT` |
| What does a checksum cover? | The payload alone: swapped or resurrected rows pass. | Also the member id, the index and the previous entry's term |
| Where is the format version? | `PRAGMA user_version`: one flipped bit looks like a newer release. | Inside each record's checksum |
| How is a replica created? | In place: after a crash, an empty database looks like a truncated one. | In a temporary directory, then renamed |
| Thread handoff | An executor: cancelling the caller would drop a queued write. | A queue, and one future per operation |

`strace` confirms that a small append writes one WAL page and calls `fdatasync` once, and that SQLite
syncs the directory when it first syncs a new WAL.

## What checksums cannot see

SQLite treats a damaged WAL frame as a torn commit and silently drops it and all later ones. The result
is a consistent, older log, trailer included. The fuzz test therefore accepts an earlier state for WAL
damage, and for no other file. Safety rests on the restart watermark, as for any old copy of a disk.

A process killed between a WAL write and its `fsync` leaves a commit that the next process can read
but a power loss would remove. Loading checkpoints the WAL before the member can acknowledge it.

One run of 8,000 bit flips and truncations of the database file gave either `CorruptDataError` or the
exact original state each time. The test suite runs 150 per file.

## Headroom

A plain append-only file would save SQLite's share of each append, and the second write of bulk
entries (6 to 9 ms of CPU per MiB). It was not tried.
