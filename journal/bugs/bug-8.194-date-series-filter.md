# 8.194: `in` with a pandas date column missed the dates that 0.4.0 matched

- **Found by** a model testing the clients. It is a regression of 8.7, like [8.177](bug-8.177-datetime64-filter-misses-old-rows.md).
- **Symptom.** After `to_csv` and `import`, `in` with that column matched no row, and `not_in` matched all.
- **Cause.** 0.4.0 sent the column's `astype(str)`, such as `2020-01-01`, which `to_csv` writes too. The filter had only `2020-01-01T00:00:00`.
- **Fix.** The list also has that text.
- **Cost.** Each distinct value counts once more in a list's limit. As in 0.4.0, pandas omits the time only if every listed value is at midnight.
- **Test.** `test_pandas_times_match_their_csv_text_as_in_release_0_4`.
- **A second model** found that this cost refuses lists that 0.4.0 accepted: [8.211](bug-8.211-pandas-column-exceeds-list-limit.md).
