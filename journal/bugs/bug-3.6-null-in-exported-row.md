# Null markers replaced titles in rows with exported ids

Found by a model testing the file commands. A database's dump of an export published `NULL` and `\N` as
titles.

**Cause.** Any row with a descriptor id was exempt from the placeholder rules.

**Fix.** Only a quoted cell is exempt, in a row and under a header that are quoted as `export` quotes them.
Removing the exemption would have lost the real title `NULL` in backups by 0.3.0.

**Test.** `tests/unit/files/test_dialects.py`
