# 8.48: a row above a proxy's body limit blocks the client's later writes

- **Found by** a model testing the clients' settlement on real processes. A regression: with 0.4.0, only that row fails.
- **Symptom.** Behind a proxy with a limit of 1 MiB, `register` with an invalid source of 2 MB, or a vector of 160,000 numbers, raises
  `OutcomeUnknownError`. Later valid registrations and deletions by id then raise `TooLargeError`, and `settle_writes` fails.
- **Cause.** A proxy's 413 proves nothing, so the client keeps the write as unknown. `settlement._compute_ids` sends the same row
  for its id before each later write, and gets the same 413.
- **Fix.** Settlement omits a row that no exchange accepts: one with an invalid source or publisher, or over 32 coordinates. Such a call raises `TooLargeError` again.
  A proxy that forbids a valid source by its text had the same effect, so a registration now needs no id of another source's unknown registration.
- **Limit.** A deletion by id still needs the ids of all unknown registrations, and is refused explicitly while a proxy forbids one of their sources.
- **Cost.** None.
- **Test.** `tests/unit/client/test_settlement_isolation.py`.
