# `export --output /dev/stdout` damaged its output

Found by a model testing the clients and commands. The summary followed a Parquet footer, and a file opened
for appending was replaced.

**Cause.** The path was treated as any other file.

**Fix.** The names of standard output mean `-`.

**Test.** `tests/unit/files/test_export_completeness.py`
