# 8.142: UTC timestamps did not order within a second (partly open)

- **Found by** a model testing the clients. For pandas values, a regression of 8.7; 0.4.0 has it for `datetime` and Parquet values.
- **Symptom.** Of 8 rows 250 ms apart, `gte` the first returned 5, and `lt` the first returned 3.
- **Cause.** Text compares by code point, and the `Z` of `00:00:00Z` follows the point of `00:00:00.250000Z`. The `+` of `+00:00` precedes it.
- **Fix.** Pandas values are stored with `+00:00` again, so all UTC forms are those of 0.4.0. A client's filter lists both forms for equality, `in` and `not_in`.
  It sends `gte` and `lt` with `+00:00`. At a whole second, these are right for every stored form. The same for `gt` caused [8.176](bug-8.176-gt-misses-timestamp-lists.md), and was undone.
- **Failed attempt.** Storing `+00:00` for `datetime` and Parquet values too ordered all new rows, and was undone. After the next `sync`, every filter that is written
  as text with `Z`, by any searcher, would have silently missed equal values. Before it, `lte` missed them. We judged that the commoner wrong answer.
- **Rejected.** Converting every offset to UTC would order mixed zones too, but changes the local dates that 0.4.0 stored.
- **Open.** As in 0.4.0, `gt`, `lte` and a bound with a fraction can misjudge a `Z` value in the bound's own second. No bound can close this: any text interval that holds
  `00:00:00Z` and earlier seconds also holds the later fractions. It needs a timestamp type in the peers' filters.
- **Cost.** A UTC timestamp counts twice in a list's limit.
- **Tests.** `tests/unit/client/test_stored_forms.py`.
- **A second model tried** 32,544 pairs of a stored value and a filter, with both releases' clients and `import`. It found 8.176 and [8.177](bug-8.177-datetime64-filter-misses-old-rows.md). Now 4,126 are wrong, against 4,772 with 0.4.0, and none that 0.4.0 got right.
