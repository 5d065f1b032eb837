# `import` failed at a low write rate

Found by a model testing the file commands. At 200 rows a second, it stopped at 20,000 of 30,000 rows.

**Cause.** Four batches of 5,000 rows competed, each with a deadline of 60 s.

**Fix.** Below 5,000 rows a second, the commands send one batch at a time, of one second of the token's rate.
The same case now completes in about 140 s.

**Test.** `tests/unit/files/test_repetition.py`

**The clients.** `register_many` of 50,000 rows failed in the same way at 500 rows a second. Below 5,000 a second, it now runs only as many batches at once as hold 4 s of the rate, and at least one.
The test is in `tests/unit/client/test_bulk_arguments.py`.

**Retest.** With the default token, 45,000 rows took 0.9, 1.5 and 1.5 s, against 1.0, 1.4 and 1.5 s with the client of 0.4.0. Rates of 200, 1,000 and 4,000 were no slower.
