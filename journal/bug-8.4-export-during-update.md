# An export can omit a source that is updated meanwhile (open)

Found by a model testing the clients and commands. While `sync` gave 1,000 sources new vectors, a slow export
had neither version of 238.

**Cause.** An export is one pass in id order. The new id can be behind its cursor, and the old one deleted
ahead of it.

**Options, reasoned about and not built.** A second pass that appends the absent sources doubles the time and
load, holds a hash for each row, breaks the promised id order, and still misses a source that moves in both
passes. Spooling the first pass keeps the order, but delays the first byte by a whole pass. A snapshot needs
every range to retain deleted rows for the export's duration, across handoffs. Importing the previous backup
before the last supplies the source.

**Test.** Expected to fail, in `tests/unit/files/test_export_completeness.py`
