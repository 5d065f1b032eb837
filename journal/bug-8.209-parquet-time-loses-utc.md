# 8.209: a Parquet time of day in UTC is published without `Z` (open)

- **Found by** a model testing files from other programs. Release 0.4.0 has it too.
- **Symptom.** DuckDB's `TIMETZ` value `12:00:00+02` is published as `10:00:00`.
- **Cause.** DuckDB converts it to UTC and sets `isAdjustedToUTC`. Arrow's time type has no zone.
- **Rejected: reading that flag.** pyarrow 20 sets it for a time without a zone too, so local times would gain a false `Z`.
  Trusting the flag only for writers that the file names was not tried. It would change the values that 0.4.0 published from the same file.
- **Test.** `test_parquet_time_in_utc_keeps_its_zone`, expected to fail.
