# A text dump's escapes were decoded incompletely

Found by a model testing the fixes to files and filters. After an export passed through PostgreSQL's
`COPY`, `--backslashes escape` published the title `\N` with an apostrophe, and refused a row with an
escaped `|`.

**Cause.** The apostrophe was tested before the backslashes were decoded, and rows were split at escaped
delimiters.

**Fix.** Backslashes are decoded first, and an escaped delimiter is text. MySQL's escaped line break is
still refused.

**Test.** `tests/unit/files/test_dialects.py`

A second model tried an export and catalogs with escapes through a real PostgreSQL, with both delimiters. All titles were restored.
