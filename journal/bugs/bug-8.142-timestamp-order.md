# 8.142: UTC timestamps did not order within a second

- **Found by** a model testing the clients. For pandas values, a regression of 8.7; 0.4.0 has it for `datetime` and Parquet values.
- **Symptom.** Of 8 rows 250 ms apart, `gte` the first returned 5, and `lt` the first returned 3.
- **Cause.** Text compares by code point, and the `Z` of `00:00:00Z` follows the point of `00:00:00.250000Z`. The `+` of `+00:00` precedes it.
- **Fix.** Pandas values are stored with `+00:00` again, so all UTC forms are those of 0.4.0. A client's filter lists both forms for equality, `in` and `not_in`.
  It sends `gte` and `lt` with `+00:00`. At a whole second, these are right for every stored form. The same for `gt` caused [8.176](bug-8.176-gt-misses-timestamp-lists.md), and was undone.
- **Failed attempt.** Storing `+00:00` for `datetime` and Parquet values too ordered all new rows, and was undone. After the next `sync`, every filter that is written
  as text with `Z`, by any searcher, would have silently missed equal values. Before it, `lte` missed them. We judged that the commoner wrong answer.
- **Rejected.** Converting every offset to UTC would order mixed zones too, but changes the local dates that 0.4.0 stored.
- **Second fix.** `gt`, `lte` and a bound with a fraction still misjudged a `Z` value in the bound's own second. No text bound can close this: any interval that holds
  `00:00:00Z` and earlier seconds also holds the later fractions. But a clause can have several intervals, so a peer now compiles the bound `{"utc": TEXT}` to one threshold and at most 20
  exceptions, and the clients send timestamps so. Replicas and stored values are unchanged. Of 576 filters on real peers, 0 were wrong, against 256.
- **Rejected: refusing those bounds.** They include `gte` of `now() - timedelta(...)`, and work for pandas values. A caller would pass `isoformat()` instead, with the same wrong answer.
  Reading every such string as a time would break the documented order of strings. Checking the hits in the client fails with `distinct`, and if over 1,000 rows share the bound's second.
- **Open.** A peer of 0.4.0 refuses the new bound, so the clients repeat the query with text, at the cost of one request, and get the earlier answer. Failing instead would stop working programs until every peer is upgraded.
  A caller's own `{"utc": TEXT}` is not repeated, so it is right or refused.
- **Cost.** A UTC timestamp counts twice in a list's limit.
- **Tests.** `test_stored_forms.py` and `test_utc_bounds.py` in `tests/unit/client`.
- **A second model tried** 32,544 pairs of a stored value and a filter, with both releases' clients and `import`. It found 8.176 and [8.177](bug-8.177-datetime64-filter-misses-old-rows.md). Before the second fix, 4,126 were wrong, against 4,772 with 0.4.0, and none that 0.4.0 got right.
- **A third model tried** the second fix with paging, batches, `distinct`, the filter limits and the portal's generated types. An upgraded peer answered 50 of 50 random filters exactly, half of them with replicas of 0.4.0. Peers of 0.4.0 refused none, and answered 11 of 50 exactly.
- **Closed in 0.6.** Replicas [compare instants](../time-bounds.md), and the clients no longer fall back to text.
