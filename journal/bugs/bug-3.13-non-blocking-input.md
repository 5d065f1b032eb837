# A pause in a non-blocking pipe ended `import -`

Found by a model testing the file commands. 1 of 20 rows was imported, with exit code 0.

**Cause.** `readline` returns an empty string for EAGAIN.

**Fix.** A raw layer waits with `select`. Clearing O_NONBLOCK was rejected, because other processes share the
flag.

**Test.** `tests/unit/files/test_dialects.py`
