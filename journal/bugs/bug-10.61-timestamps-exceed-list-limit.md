# 10.61: 334 timestamps exceeded the limit of 1,000 listed values

- **Found by** the test of [8.211](bug-8.211-pandas-column-exceeds-list-limit.md), whose remaining cost it was.
- **Cause.** The clients list each timestamp in up to 3 spellings, and omitting one would miss rows.
- **Fix.** A filter may have 3,000 values and 128 KiB, in which 1,000 timestamps with nanoseconds fit. Equality by instant would need one spelling, but is a new operator.
- **Test.** `test_1000_different_pandas_times_fit_the_limits`.
