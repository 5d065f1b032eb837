# 8.86: the page put the year 2016 before 2016-01-01

- **Found by** a model testing the fix of 8.76.
- **Symptom.** `≥ 2015-01-01` with `< 2016-01-01` listed 2016 and `2016-01`, omitted 2015 and `2015-01`, and called that exact.
- **Cause.** Dates were compared as text, in which a prefix precedes every longer spelling of the same instant.
- **Fix.** A bound for `≥` or `<` loses its trailing first month, first day and midnight. It has no cost.
- **Test.** `tests/unit/http/test_page.py`. One of its cases expected the omission, and now has January 2 as its bound.
- **A second model tried** 22 bounds against 26 values in Chromium. It found [8.139](bug-8.139-page-date-comparison.md).
