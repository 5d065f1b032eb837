# A repeated sync was refused for removing a field

Found by a model testing the fixes to files and filters. Each source's topic moved and gained an untitled
second topic. After an interruption, every repetition asked for `--remove-field title`.

**Cause.** The check of 8.3 counted both the old row and its already registered replacement as old
titles.

**Fix.** Rows in the checkpoint of an unfinished run count as old only once their source has all its new
rows. Never counting them would refuse a run that stopped among its deletions.

**Test.** `tests/unit/files/test_repetition.py`

A second model tried four kills of one `sync` that moves two topics with different fields and adds a third. The fifth run completed it.
