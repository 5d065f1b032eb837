# A text dump's title lost its quotation marks

Found by a model testing the fixes to files and filters. The title `"Sea ice"` in PostgreSQL's text
format was published without them.

**Cause.** That format quotes nothing, but only backslashes made the reader ask whether a file has it.

**Fix.** A needlessly quoted cell beside an unquoted source is refused in a file that has `\N` and a
dump's delimiter, until `--backslashes` decides. That first fix missed a dump without any `\N`.
Refusing every such cell would stop ordinary files, because Excel quotes a cell for a comma, and PHP for a space.
So such a file is refused unless its quoting follows a rule: a quoted header, a cell that needs its quoting,
Excel's commas with its line breaks, or at least 3 quoted values and no like one unquoted. Cost: a TSV file
with one or two needlessly quoted values needs `--backslashes text`.

**Test.** `tests/unit/files/test_dialects.py`

**Open.** A dump without backslashes, in which 3 or more titles are in quotation marks and no like title is without them,
still loses the marks. It has the bytes of an ordinary quoted file, so refusing it would refuse those.
PostgreSQL's `COPY` of three such titles equals, byte for byte, the output of `sqlite3` for the same titles without the marks. The refusal was built,
and stopped that ordinary file. An expected failure in the test file shows the remainder.

**Why no refusal.** Release 0.4.0 reads quoted TSV without an option, so scheduled `sync` runs of such files would stop. The dump must have no null and no backslash, and every like title in quotation marks.

**Closed in 0.6.** Such a cell is refused until `--dialect` names the writer: see [the fixed dialects](../file-dialects.md).
