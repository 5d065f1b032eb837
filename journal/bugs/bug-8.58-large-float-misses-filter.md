# 8.58: a filter misses a large float that is printed with extra digits

- **Found by** a model testing the fix of 8.30 on real processes.
- **Symptom.** Metadata holds `8.827320240664538e18`. A filter with the same float64 as `%.17g` prints it, `8.8273202406645381e+18`,
  gets 200 and no result. Of 150 random floats from about 1e-30 to 1e30, `%.17g` missed 11, and `%.18e` missed 21.
- **Cause.** From 2^53 on, `json_text.parse_number` reads a whole number as an exact integer if its exponent is less than the length of its text,
  unless it is the float's shortest decimal. That integer differs from the stored float.
- **Fix.** A number is an integer only if all its digits are written, and it is not a float64's exact value in scientific notation.
  That exact value in any other notation, as `%f` prints it (`8827320240664538112.000000`), has both meanings. A filter refuses it and names both;
  metadata keeps every digit. Comparing stored floats by their exact value was rejected: JavaScript prints this one as `8827320240664538000`, and would then miss it.
- **Cost.** A filter with `1152921504606846976.0` (2^60) is refused. Digits without a point or an exponent remain an integer, as in 0.4.0,
  although `%.17g` prints floats below 1e17 so: any other reading would confuse 17-digit identifiers.
- **Tests.** `tests/unit/http/test_large_float_filters.py`.
