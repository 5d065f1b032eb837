# 8.74: a filter missed a float32 that pandas had widened (partly open)

- **Found by** a model testing the fix of 8.38. A regression of 8.10, never released.
- **Symptom.** `frame.iloc[0]` beside a `float64` column stores 0.10000000149011612, as 0.4.0 does for every `float32`. A filter with the column's own value sent 0.1, and found nothing.
- **Cause.** One value has two stored forms, and the filter asked for one.
- **Fix.** A `float16` or `float32` in a filter lists both forms. As a bound, it is the form that treats both as equal to it.
- **Cost.** Such a value counts twice among a filter's 1,000 listed values.
- **Open.** A filter value that is itself widened, as by `tolist`, misses the short form. It is an ordinary float64, and matching 0.1 with it would make
  exact comparisons wrong: 1700000128.0 would equal 1700000100. Undoing 8.10 would make the commoner filter, a literal 0.1, miss instead.
- **Tests.** `tests/unit/client/test_float32_filters.py`, with one expected failure.
