# 8.149: a duration as a bound compared as text

- **Found by** a model testing the fix of 8.137, which extended it to `timedelta64[ns]`. 0.4.0 has it for other durations.
- **Symptom.** `gte` 5 seconds omitted 10 seconds, because `PT10S` precedes `PT5S`.
- **Cause.** ISO 8601 durations do not order as text.
- **Fix.** The clients refuse a duration as a bound. A pandas `Timedelta`, which was refused as metadata, is stored like any other duration.
- **Rejected.** Storing numbers would change what `import` documents. Undoing 8.137 would order one unit, and miss rows in all others.
- **Cost.** A program that compared `timedelta64[ns]` values, which 0.4.0 stored as integers, must pass `astype("int64")` of them.
- **Test.** `test_duration_is_stored_but_refused_as_a_bound` in `tests/unit/client/test_stored_forms.py`.
- **A second model** tried 5 forms of a duration as a bound. A zero-dimensional NumPy array still compared as text, and is now refused.
