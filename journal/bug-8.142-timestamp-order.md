# 8.142: UTC timestamps did not order within a second

- **Found by** a model testing the clients. For pandas values, a regression of 8.7; 0.4.0 has it for `datetime` and Parquet values.
- **Symptom.** Of 8 rows 250 ms apart, `gte` the first returned 5, and `lt` the first returned 3.
- **Cause.** Text compares by code point, and the `Z` of `00:00:00Z` follows the point of `00:00:00.250000Z`.
- **Fix.** The clients and `import` write `+00:00`, as 0.4.0 does for pandas values. `+` precedes the point and every digit.
  A client's filter also lists the form with `Z` for equality, `in` and `not_in`, and excludes it for `gt`.
- **Rejected.** Keeping `Z` and adapting only the bounds: the values up to a whole second are no interval of text, so `lte` would stay wrong.
  Converting every offset to UTC would order mixed zones too, but changes the local dates that 0.4.0 stored.
- **Cost.** `datetime` and Parquet values in UTC change their stored form, so a filter written as text needs `+00:00`. Until a row with `Z` is registered again,
  `lte` misses it if it equals the bound, it is misordered against a bound with a fraction in its own second, and `gt` misses a list that holds the bound.
  No bound can close this: any text interval that holds `00:00:00+00:00` and `00:00:00Z` also holds the later fractions. An expected failure shows it.
- **Tests.** `tests/unit/client/test_stored_forms.py`.
