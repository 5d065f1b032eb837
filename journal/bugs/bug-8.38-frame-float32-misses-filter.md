# 8.38: a filter missed the float32 values of a DataFrame

- **Found by** a model testing the fixes of the clients. A regression of 8.10, never released.
- **Symptom.** A `float32` column was stored as 0.10000000149, and a filter with its own value found nothing. In a dataclass, pandas
  values were refused and a `datetime64` became an integer. A nested DataFrame was stored as its column labels.
- **Cause.** `to_dict` widens floats before the conversion sees them. The conversion also stopped at any container but a dict or a sequence.
- **Fix.** Narrow floats are read by their column's type. The encoder's hook converts NumPy and pandas values at any depth.
  The first version kept only 6 digits under NumPy's `legacy="1.13"` print option, so the conversion now overrides it.
- **Cost.** None. 20,000 rows with an array of 50 numbers in their metadata took 1.6 s; before, 8.2 s, and 1.2 s with 0.4.0 (one run each).
  Since [8.74](bug-8.74-widened-float32.md), every narrow float is stored as its exact value, and only filters use the shortest decimal.
- **Tests.** `tests/unit/client/test_caller_environment.py`.
