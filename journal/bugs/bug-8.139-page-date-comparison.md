# 8.139: the page compared dates with words, and times by their spelling

- **Found by** a model testing the fix of 8.86 in Chromium.
- **Symptom.** `≥ 2015-01-01` listed "unknown" and "n/a". `≥ 2015-02-01T10:00:00` omitted `2015-02-01 12:00:00`, as pandas and PostgreSQL write it. Both answers were called exact.
- **Cause.** A date bound was a bound on any text, in which a space precedes `T`, and `Z` follows a fraction.
- **Fix.** It admits only text that starts with a digit. With a time, the peer admits the whole day, and the page compares one spelling. Times compare as displayed, without their offsets being applied.
- **Cost.** A bound with a time gives an error if over 10,000 nearer rows of that day fail it.
- **Test.** `test_date_bound_matches_only_dates_in_any_spelling` in `tests/unit/http/test_page.py`.
- **A second model tried** the offset `+00:00`, which the page now treats like `Z`.
