# The backslash escapes of a database dump were published

Found by a model testing the file commands. `sync` doubled every backslash, and deleted the correct
descriptor.

**Cause.** The reader knew `\N`, but no other escape.

**Fix.** If all backslashes form valid escapes and the file looks like a text dump, it is refused until
`--backslashes` decides. Decoding without the option would misread `C:\new` in a spreadsheet's TSV, which now
needs the option too.

**Test.** `tests/unit/files/test_dialects.py`
