# 8.58: a filter misses a large float that is printed with extra digits (open)

- **Found by** a model testing the fix of 8.30 on real processes.
- **Symptom.** Metadata holds `8.827320240664538e18`. A filter with the same float64 as `%.17g` prints it, `8.8273202406645381e+18`,
  gets 200 and no result. Of 150 random floats from about 1e-30 to 1e30, `%.17g` missed 11, and `%.18e` missed 21.
- **Cause.** From 2^53 on, `json_text.parse_number` reads a whole number as an exact integer if its exponent is less than the length of its text,
  unless it is the float's shortest decimal. That integer differs from the stored float.
- **Fix.** None was tried. Such text could be refused as ambiguous.
- **Test.** `tests/unit/http/test_large_float_filters.py` is expected to fail.
