# The log as a plain file, and storage in the simulator

**Problem.** The simulator replaced all storage code by a model whose operations were atomic, so no seed ran the code that decides what survives a
crash. Format 4 adds immutable files, links and a migration to that code. SQLite cannot run on a simulated file system.

**Decision.** The log is one checksummed file. The storage code makes its system calls through `FileSystem` (11 methods, and 8 of an open file), and the
simulator implements only that. SQLite remains in `storage/legacy/`, to read formats 1 to 3.

`benchmarks/disk_writes.py`, three alternating runs on a shared, loaded machine:

| CPU | 0.5.0 | Format 4 |
|---|--:|--:|
| Append of 300 bytes | 0.29 to 0.51 ms | 0.19 to 0.25 ms |
| Append of 1 MiB | 7.1 to 9.9 ms | 2.9 to 4.4 ms |
| Checkpoint of 125,000 new rows | 178 to 218 ms | 16 to 23 ms |
| The same without new rows | The same | 1.5 to 1.9 ms |

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| How is the log shortened? | A manifest and numbered log files. A missing last file then needs a terminator in the one before, and space returns only one checkpoint later. | A checkpoint writes a new file with the later entries, and renames it. A replica is one log and its files. The entries of that moment are written twice. |
| Torn or damaged? | A sector of zeros means torn, as in etcd. A file system that exposes old blocks would then make every voter quarantine its copy after one power cut. | A valid later record proves damage, and so does a *synced length* at the start of the file. That is rewritten whenever the file grows, within the append's own sync. |
| After a failed `fsync` | Writing the last record again at the next load: if that write tears, it destroys an acknowledged record. | Sync, drop the page cache, and read what the device has. |
| When is a file deleted? | Reference counts in the store, or a pool shared by all copies: an operator could no longer move `quarantine-N` away. | Each copy's directory has its own hard links. A file without a link is copied from its descriptor, so a wrong guess about lifetime costs time and no data. |
| When is a file closed? | `close()`: a reader on another thread could use a reused descriptor. | With its last reference. The finalizer only queues it, because freeing a large file would stall the event loop. |
| Are all files still there, at each append? | One `stat` for each file | The log's inode, and a listing only if the directory's mtime has changed |

SQLite silently dropped up to 2 MiB of a damaged WAL. Now only the last append, or a truncation within the last 16 KiB, looks like a torn write, and neither after an orderly stop.

**Padding.** 1,500 synced appends of 900 bytes on ext4, three runs:

| Zeros ahead | CPU of an append | Bytes that the kernel counts as written |
|---|--:|--:|
| None | 128 to 277 µs | 5,000 |
| 16 KiB | 105 to 231 µs | 8,300 |
| 64 KiB | 131 to 183 µs | 25,700 |
| 256 KiB | 104 to 221 µs | 121,000 |

More padding makes larger folios, each of which counts whole when a byte of it changes. 16 KiB was 11 to 36% cheaper than none in each run.

**Migration.** It converts the snapshot as a stream, and marks the directory just before the rename that commits it. So after a refusal for lack of space, 0.5.0 still starts.
The old log's entries are loaded at once, as 0.5.0 did. With 1 million realistic rows, 147 to 247 MiB of them in the log, a start took 12 s and peaked at 1.0 to 1.4 GiB. 0.5.0 held 1.1 GiB.
Folding the acknowledged entries into the conversion would lower that peak, and was not built.

## What the tests found

The crash tests, at each system call of each operation, found no loss at their first run. So 42 statements of the store were deleted, one at a time: every sync, cache drop and closing of the log.
14 mutants survived, mostly for lack of a directed case. 9 now fail a test. Of the others, 3 are syncs that only spread the disk's work, and 2 repeat a later check.

The simulator's scripts then found an error above the storage code: a capture encoded its header lazily, and so showed
the handoff phase of a later moment. A retained copy then seemed to own no keys, and was deleted with the only rows of a lost range.
