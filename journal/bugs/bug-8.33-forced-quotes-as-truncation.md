# A whole dump was refused as a truncated export

Found by a model testing the fixes to files and filters. PostgreSQL's `FORCE_QUOTE (publisher, source,
title)` writes every row as a continued line of an export.

**Cause.** Only the last line was examined.

**Fix.** Marks do not count below an unmarked header, which no export with rows has.

**Test.** `tests/unit/files/test_export_completeness.py`

A second model tried three choices of `FORCE_QUOTE` in a real PostgreSQL. All were accepted.
