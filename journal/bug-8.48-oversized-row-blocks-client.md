# 8.48: a row above a proxy's body limit blocks the client's later writes (open)

- **Found by** a model testing the clients' settlement on real processes. A regression: with 0.4.0, only that row fails.
- **Symptom.** Behind a proxy with a limit of 1 MiB, `register` with an invalid source of 2 MB, or a vector of 160,000 numbers, raises
  `OutcomeUnknownError`. Later valid registrations and deletions by id then raise `TooLargeError`, and `settle_writes` fails.
- **Cause.** A proxy's 413 proves nothing, so the client keeps the write as unknown. `settlement._compute_ids` sends the same row
  for its id before each later write, and gets the same 413.
- **Fix.** None was tried. The client could refuse a row that no exchange accepts before it sends it.
- **Test.** `test_row_above_proxy_limit_does_not_block_later_writes` in `tests/unit/client/test_settlement_isolation.py` is expected to fail.
