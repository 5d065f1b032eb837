# 8.177: a `datetime64` filter missed the equal value that 0.4.0 had stored

- **Found by** a model comparing both clients' filters on real peers. It is a regression of 8.7, whose remedy was to register the rows again.
- **Symptom.** Equality and `lte` missed the row, and `gt` and `not_in` returned it.
- **Cause.** 0.4.0 stored all digits of the unit, such as `00:00:00.000000000`. The filter had only `00:00:00`.
- **Fix.** A filter lists both forms. One is a prefix of the other, and no other value of that unit sorts between them, so each bound takes the form that suits both.
- **Cost.** Such a value can count twice in a list's limit. A filter written as text still matches only one form.
- **Test.** `test_datetime64_filter_matches_the_form_of_release_0_4`.
- **Retest.** On real peers, 512 filters in 7 units matched both stored forms, and lists, correctly.
- **Second retest.** So did 168 filters around the year 1970, with sets and arrays as lists.
