# A title lost its opening quotation mark

Found by a model testing the file commands. `'-omics' data` became `-omics' data`.

**Cause.** The export's escape was removed in every file.

**Fix.** Outside an export, an apostrophe that another closes is text, and an unclosed one before a formula is
refused until `--apostrophes` decides. Always keeping it would change the sources of an export whose id column
was dropped.

**Test.** `tests/unit/files/test_dialects.py`
