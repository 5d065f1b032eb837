# Text was refused as a tar archive

Found by a model testing the clients and commands. A backup had "Ajustar el" at byte 255.

**Cause.** The signature accepted `ustar` before a space.

**Fix.** It requires the zero byte of both tar formats.

**Test.** `tests/unit/files/test_dialects.py`
