# 8.209: a Parquet time of day in UTC is published without `Z`

- **Found by** a model testing files from other programs. Release 0.4.0 has it too.
- **Symptom.** DuckDB's `TIMETZ` value `12:00:00+02` is published as `10:00:00`.
- **Cause.** DuckDB converts it to UTC and sets `isAdjustedToUTC`. Arrow's time type has no zone.
- **Rejected: reading that flag.** pyarrow 20 sets it for a time without a zone too, so local times would gain a false `Z`.
- **Rejected: adding `Z` for DuckDB.** For that value, version 2.0 stores 10:00, but 0.10 to 1.2 store 12:00 with the same flag.
- **Fix.** A published time with that flag is refused, also a nested one, if the file names DuckDB as its writer. The five versions tried, from 0.10 to 2.0, set it for `TIMETZ` and not for `TIME`.
- **Cost.** Such a column, which 0.4.0 published without its zone, must be cast to `VARCHAR`.
- **Open.** Another writer's times in UTC still lack `Z`.
- **Tests.** `test_time_with_zone_from_duckdb_is_refused_only_if_published`, and `test_parquet_time_in_utc_keeps_its_zone`, expected to fail.

**Closed in 0.6.** The flag is refused for every writer: see [the fixed dialects](../file-dialects.md).
