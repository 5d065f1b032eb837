# 8.211: a pandas column with few distinct dates exceeded the list limit

- **Found by** a model testing the fix of [8.194](bug-8.194-date-series-filter.md), which caused it.
- **Symptom.** `in` with a column of 501 timestamps, or 334 in UTC, was refused. Release 0.4.0 accepted 1,000.
- **Cause.** Each row added 2 or 3 forms to the list, even if its value was repeated.
- **Fix.** Each form is listed once.
- **Remaining cost of 8.194.** Over 500 distinct values, or 333 in UTC, are refused. Omitting a form would silently miss rows.
- **Test.** `test_repeated_pandas_times_fit_the_list_limit`.
- **A second model** sent `in` and `not_in` to real peers, with 990 rows in 3 zones and 3 precisions, and at the limit. Each returned the expected number of rows.
