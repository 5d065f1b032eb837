# R's `NA` replaced a title

Found by a model testing the file commands. A missing title from `write.csv` was published as `NA`.

**Cause.** `NA` was always text, for Namibia's sake, and the `csv` module does not report quoting.

**Fix.** The reader derives each cell's quoting from the row's text. Among quoted strings, an unquoted `NA` is
empty. Otherwise readr and pandas mean opposite things, so it is refused as a title or in place of a published
value, until `--na` decides. In other new cells it stays text, and the result names the column: refusing it
would stop every catalog with a country code.

**Test.** `tests/unit/files/test_dialects.py`
