# 10.62: the page compared `June` as text, and no period of years as a number

- **Found by** testers of the page.
- **Symptom.** `issued ≤ June` listed every row, `issued is June 2020` none, and `period ≥ 2000` none of "2000-2009".
- **Cause.** A month's name counted as a date only before digits, and only ISO dates had a year.
- **Fix.** The first two name the cause, unless the text is quoted. A period counts as its first year, as a stored month counts as its start.
- **Not changed.** In the API, equality compares text, and numbers compare only with numbers, as the manual says.
- **Tests.** `test_bound_that_is_no_valid_date_or_number_is_refused`, `test_period_of_years_compares_as_its_first_year`.
