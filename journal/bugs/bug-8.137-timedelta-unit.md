# 8.137: a duration's value depended on its unit

- **Found by** a model testing the fix of 8.7.
- **Symptom.** A filter with 5 seconds as `timedelta64[ns]` missed the equal value from a Parquet file, or in another unit. 0.4.0 does the same.
- **Cause.** NumPy converts nanoseconds to an integer, and coarser units to a `timedelta`.
- **Fix.** Both become ISO 8601 text. Months and years have no fixed length, and stay integers.
- **Cost.** As for 8.7.
- **Test.** `test_equal_values_are_encoded_alike` in `tests/unit/client/test_caller_environment.py`.
- **A second model tried** durations as bounds, and found [8.149](bug-8.149-duration-bound.md).
