# 8.74: a filter missed a float32 that pandas had widened

- **Found by** a model testing the fix of 8.38. A regression of 8.10, never released.
- **Symptom.** `frame.iloc[0]` beside a `float64` column stores 0.10000000149011612, as 0.4.0 does for every `float32`. A filter with the column's own value sent 0.1, and found nothing.
  Conversely, a filter value from `tolist` missed the stored 0.1.
- **Cause.** 8.10 stored a `float32` as its shortest decimal. pandas widens values before the client sees them, so one value had two stored forms.
- **First fix.** A `float16` or `float32` in a filter lists both forms. As a bound, it is the form that treats both as equal to it. This stays, because `import`
  stores the short form. It cannot help a widened filter value, which is an ordinary float64: matching both forms would make 1700000128.0 equal 1700000100.
- **Second fix.** That part of 8.10 is undone: the clients store the exact value, as 0.4.0 does. Keeping it was first preferred, because a literal 0.1 is the commoner filter.
  But a catalog with rows by both releases then held both forms, and neither plain float matched all its rows.
- **Cost.** A `float32` counts twice among a filter's 1,000 listed values. As in 0.4.0, the literal 0.1 does not match a stored 0.10000000149011612, which is another number.
- **Tests.** `tests/unit/client/test_float32_filters.py`.
- **A second model tried** narrow and widened values as equality, list and bound, on real peers. The fix held.
