# 8.120: durations by DuckDB and fastparquet were published as other values

- **Found by** a model testing files, and reproduced on real peers by another.
- **Symptom.** `import` exited with 0. DuckDB's `INTERVAL 3 DAY` became 12 control characters, and fastparquet's 36 hours became `12:00:00`.
- **Cause.** pyarrow reads an `INTERVAL` as plain bytes, which were published if they were valid UTF-8. fastparquet stores a duration as a time of day,
  and pyarrow converts a time modulo 24 hours.
- **Fix.** A time column that the pandas metadata calls a `timedelta64` is read as a duration. Any other time outside the day is refused.
  So is an `INTERVAL`, also a nested one: its months have no fixed length, so it has no text that equals that of other durations.
- **Cost.** A file with such a column needs a conversion if the column is published.
- **Tests.** In `tests/unit/files/test_parquet_types.py`: `test_duration_that_fastparquet_stores_as_a_time`, `test_interval_is_refused_only_if_published`,
  and the times of `test_value_without_text_is_refused_only_if_published`.
- **A second model tried** 29 files by DuckDB, fastparquet and Polars. It found [8.138](bug-8.138-parquet-nat-and-variant.md).
