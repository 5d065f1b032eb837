# 10.59: the Python clients stored an infinity as null

- **Found by** a comparison of the manual's promises.
- **Cause.** msgspec encodes every non-finite float as null. That suits NaN, the missing value of pandas, but an infinity is a value, and `import` refuses it.
- **Fix.** The clients refuse it too, as a float, a NumPy value or a `Decimal`. A `float32` still keeps its exact value, which loses nothing.
- **Test.** `test_infinity_is_refused_and_nan_is_missing`.
