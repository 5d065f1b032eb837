# SIGHUP left an export without its failure marker

Found by a model testing the file commands. 10,000 of 80,000 rows restored with exit code 0.

**Cause.** `export` had its own handler, for SIGTERM only.

**Fix.** It shares the handlers of `import` and `sync`, which now include SIGQUIT. SIGKILL and a failure
before the first byte are covered by [the marks](bug-3.4-truncated-backup.md).

**Test.** `tests/unit/files/test_export_completeness.py`
