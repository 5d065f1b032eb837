# 10.539: the first start after 0.5.0 holds the whole old log in memory (open)

- **Found by** a model [measuring the migration](../log-file.md). No peer has failed from it.
- **Effect.** With 1 million realistic rows, of which 147 to 247 MiB were in the log, the start peaked at 1.0 to 1.4 GiB, where 0.5.0 held 1.1 GiB. A host near its limit could kill it. The data stays intact.
- **Cause.** Every start loads all entries after its checkpoint, and a log of 0.5.0 can be that long.
- **Why it is open.** Converting the log as a stream would not lower the peak, because the conversion's entries are freed before the ordinary load reads them again. The Raft log would have to read unapplied entries from disk, or the conversion would have to apply them. Neither was tried.
- **Test.** `tests/unit/storage/test_migration.py::test_start_holds_only_a_part_of_a_long_log`, expected to fail.
