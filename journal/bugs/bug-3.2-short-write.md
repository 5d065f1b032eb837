# `export` dropped rows after a short write

Found by a model testing the file commands. With `PYTHONUNBUFFERED`, a full disk or a suspended pipe left 124
to 2,005 of 8,000 rows, with exit code 0.

**Cause.** Standard output is then a raw file, and the count that `write` returns was ignored.

**Fix.** One function writes every chunk completely, and waits for a non-blocking pipe. The command always
uses the raw file, so that no flush is left to fail at exit. A second model tried slow pipes, sockets, terminals, FIFOs, pauses
and a file size limit in three formats. Only gzip failed: [8.135](bug-8.135-gzip-short-write.md).

**Test.** `tests/unit/files/test_export_completeness.py`
