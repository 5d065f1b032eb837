# A text dump's title lost its quotation marks

Found by a model testing the fixes to files and filters. The title `"Sea ice"` in PostgreSQL's text
format was published without them.

**Cause.** That format quotes nothing, but only backslashes made the reader ask whether a file has it.

**Fix.** A needlessly quoted cell beside an unquoted source is refused in a file that has `\N` and a
dump's delimiter, until `--backslashes` decides. A dump without any `\N` or escape is also valid quoted
TSV, so it is read as such without the option.

**Test.** `tests/unit/files/test_dialects.py`

**Open.** A dump without backslashes still loses the marks; an expected failure in that file shows it.
