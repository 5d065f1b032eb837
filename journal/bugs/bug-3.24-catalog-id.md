# A catalog's own id of 96 characters marked an export

Found by a model testing the file commands. One long URL refused the whole file.

**Cause.** Only the length was tested.

**Fix.** The id must be hexadecimal too.

**Test.** `tests/unit/files/test_dialects.py`
