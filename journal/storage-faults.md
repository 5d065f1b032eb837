# Storage faults, transfers and the disk reserve

Figures are single runs of `benchmarks/storage_faults.py` on a shared, loaded 32-core machine.

| Case | 0.3.0 | Now |
|---|---|---|
| `slow-link`: 36,000 rows at 150 kB/s | Nothing after 90 s | 53 s, at 141 kB/s |
| `join-memory`: 200,000 rows of 1 KB; peak and steady RSS | 899 and 432 MiB | 684 and 437 MiB |
| The same, with `RLIMIT_DATA` at the steady value | Exits with 1 | Fetches nothing, and says why |
| `full-disk`: 3 disks of 100 MiB | Full after 68,000 rows; 10,000 of 67,000 deletions succeed | Refuses after 31,000 rows; all deletions succeed |
| `shrink`: 99% of 200,000 rows deleted, after 60 s | 235 MiB | 24 MiB |

## Choices

- **Streaming.** Decoding as chunks arrive would hold a worker thread for the whole transfer. An
  unnamed spool file needs no cleanup after a crash, and costs one more write. The remaining peak is
  the merge of the table's segments, which holds the rows twice.
- **The source.** If the receiver chose, it would try empty learners and bypass the pacing. The leader
  knows who is caught up, so it chooses.
- **Elections during a transfer.** The first design accepted any snapshot of an earlier term. That is
  wrong after a recovery election, which may drop committed entries. The new leader must have the
  snapshot's recoveries.
- **The reserve.** The leader's own free space says nothing about the followers', and refusing for any
  one member would let one machine stop a range. So members report, and the leader counts voters with
  room. The reserve uses the uncompressed size, which wastes space on compressible rows.
- **Balance.** By calculation, the mean of the row share and the byte share would leave ranges of 255
  and 920 MiB at 385 and 790. Bytes alone, with keys and vectors counted, give about 530 and 645.
- **File descriptors.** Repeating a whole operation would store an empty snapshot, because its
  segments can be read once. Each step opens all it needs first, and only steps are repeated.

## Mutations against `test_system_calls.py`

It fails for `synchronous = OFF` and `NORMAL`, for no directory sync after a rename or a file's
replacement, and for no file sync. Removing the sync of a new replica's temporary directory survives:
SQLite syncs that directory too.
