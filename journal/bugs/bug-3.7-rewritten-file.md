# A file that was rewritten during `sync` lost a source

Found by a model testing the file commands. The same rows in another order left 59,999 of 60,000 descriptors.

**Cause.** Only the size was compared, and for Parquet nothing.

**Fix.** Every reader compares the size and the modification time. The change time would also refuse a safe
replacement by rename. A second model tried standard input, an append, a rename, `cp -p` and a memory map, and found
[8.134](bug-8.134-rewrite-keeps-modification-time.md).

**Test.** `tests/unit/files/test_dialects.py`
