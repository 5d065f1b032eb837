# A truncated text backup restored

Found by a model testing the file commands. A gzip copy of 0 or 1 bytes, and plain text cut at a line break,
imported with exit code 0. So did a catalog cut in its last title.

**Cause.** Only failure was marked. Nothing showed that a file was whole.

**Fix.** Every line but the last carries a mark that changes no value: a space before the closing brace, or an
unquoted id before a quoted publisher. `import` refuses a file that ends in a marked line, an empty file, and
an unterminated last row that shortens a published value. A trailer row was rejected, because other programs
would read it as data; so was a position column, which changes the schema and survives an intended edit. Cost:
after `head`, `grep` or `sort` an export needs `--partial-export`, and the JSON Lines export of an empty index
is refused. No fix exists for a file without marks (an older export, or another program's) that is cut at a
line break or in the title of a new row: the same bytes are also a valid whole file.

**Test.** `tests/unit/files/test_export_completeness.py`

**Open.** An expected failure in that file shows the truncated export by 0.4.0.
Checked with the real release, in CSV, TSV and JSON Lines: the first 20 rows of an export of 50 equal, byte for byte,
its whole export after the other 30 are deleted. A restore starts from an empty exchange, so there is no other evidence.
Guessing from the last id fails too, because clustered ids end anywhere in the key space. Refusing that file would refuse
every text backup by 0.4.0.
The test first used the header of the current export, so its file was a whole export of this release. It now has that of 0.4.0.

**Why no refusal.** It would stop the restore that the manual of 0.4.0 describes, and its user could only override it, having no more evidence than the reader.

**Closed in 0.6.** A text export without marks needs `--dialect`, and the result says that its completeness was not verified: see [the fixed dialects](../file-dialects.md).
