# 8.76: the page omitted years beside a date bound

- **Found by** a model testing the page in Chromium. Remaining cases of 3.17.
- **Symptom.** `issued ≥ 2013` with `< 2015-06` called 1 of 3 rows exact, without 2014 and "2014". `latitude ≥ −60`, with a typographic minus, matched nothing.
- **Cause.** A date operand dropped the query for numbers, and required an ISO date of all text. The minus made the operand text.
- **Fix.** A four-digit number compares with a date as its text does, so a year precedes all its dates. A minus sign or an en dash in a number or a date is a hyphen.
- **Cost.** A date bound takes two queries, and counts among the 4 compared fields.
- **Test.** `test_date_bounds_and_typographic_minus_match_numbers` in `tests/unit/http/test_page.py`.
