# 8.127: fastparquet's missing and categorical durations were published as other values

- **Found by** a model testing the fix of 8.120.
- **Symptom.** `import` exited with 0. A `NaT` written with `has_nulls=False` became `-P106751991DT14454.775808S`, and a categorical 2 hours became `02:00:00`.
- **Cause.** In a column without nulls, fastparquet stores `NaT` as the lowest int64. The pandas metadata of a categorical column names only the type of its codes.
- **Fix.** That value is read as null. Every time column of a file by fastparquet is read as a duration, because it writes no times of day.
- **Cost and limit.** No cost. fastparquet 2026.11.0 stores wrong numbers for `timedelta64[s]` and `datetime64[s]`, which it cannot read back either. They are published as stored.
- **Test.** `test_fastparquet_duration_column_with_nat`.
- **A second model tried** negative, indexed and categorical durations, which were right, and timestamps: [8.138](bug-8.138-parquet-nat-and-variant.md).

**The rest is not a bug since 0.6.** The file is valid and holds those numbers, as docs/file-formats.md says: see [the fixed dialects](../file-dialects.md).
