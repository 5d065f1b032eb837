# 8.7: one timestamp had several spellings

- **Found by** a model testing the clients.
- **Symptom.** A filter with a pandas `Timestamp` missed the equal value from a Parquet file.
- **Cause.** One path wrote `+00:00`, the other `Z`, and NumPy's depended on the unit.
- **Fix.** Metadata and filters use the Parquet reader's format. [8.142](bug-8.142-timestamp-order.md) then returned pandas values to `+00:00`, and made filters match both spellings.
- **Cost.** A `datetime64` that 0.4.0 had stored no longer matched itself, until [8.177](bug-8.177-datetime64-filter-misses-old-rows.md).
- **Tests.** `tests/unit/client/test_caller_environment.py`.
- **A second model tried** time zones, both sides of a change of daylight saving time, and durations. It found [8.137](bug-8.137-timedelta-unit.md).
