# 8.138: a missing timestamp and a VARIANT were published as their storage

- **Found by** a model testing the fixes of 8.120 and 8.127 with files by fastparquet, DuckDB and Polars.
- **Symptom.** `import` exited with 0. fastparquet's `NaT` became `1677-09-21T00:12:43.145224192`, and DuckDB's `42::VARIANT` an object with control characters.
- **Cause.** 8.127 recognized `NaT` only in durations. pyarrow reads a `VARIANT` as a struct.
- **Fix.** `NaT` is null in fastparquet's timestamps too, also as INT96. A struct with a `VARIANT`'s members is refused.
- **Cost and limit.** A published `VARIANT` column needs a conversion. DuckDB stores an infinite `TIMESTAMP_NS` as the last instant of that type, in 2262. It is published as stored.
- **Tests.** `test_fastparquet_timestamp_column_with_nat` and `test_variant_is_refused`.
- **A second model tried** fastparquet's timestamps in 3 units, with zones, categories and INT96, with and without nulls. The fix held.
- **Also reported as** 8.152 (the timestamp) and 8.153 (the `VARIANT`). They are the same bug, and their cases pass with this fix.

**Closed in 0.6.** A timestamp at the limit of its type is refused for every writer: see [the fixed dialects](../file-dialects.md).
