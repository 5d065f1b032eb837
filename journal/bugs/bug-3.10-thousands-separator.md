# `12,500` was published as 12.5

Found by a model testing the file commands. It took semicolons, a JSON vector and `--number-column`.

**Cause.** Semicolons made the comma conventional, and the vector's points were not counted as evidence.

**Fix.** After a JSON vector with points, a comma must be proved by an unambiguous number or by `--decimal`.
Treating the points as the file's separator would refuse `12,5` beside a vector that a German spreadsheet kept
as text.

**Test.** `tests/unit/files/test_dialects.py`
