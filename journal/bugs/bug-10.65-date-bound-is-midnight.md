# 10.65: in Python, a date as a bound meant its midnight

- **Found by** an independent tester's script.
- **Symptom.** `{"lte": date(2024, 6, 30)}` omitted that day's rows, although a day as a `time` bound is the whole day.
- **Cause.** The client appended `T00:00:00`, and a test asserted that.
- **Fix.** A date, and a `datetime64` of a day, month or year, keep their precision. Inside `{"utc": ...}`, which is an instant, they remain midnight.
- **Test.** `test_day_or_month_as_a_bound_is_the_whole_period`.
