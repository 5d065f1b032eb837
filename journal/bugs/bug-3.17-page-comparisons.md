# The page's comparisons omitted numbers stored as text

Found by a model testing the web page. `year ≥ 2015` called 7 of 14 rows exact.

**Cause.** A peer compares within one type, and the page sent only the number.

**Fix.** The page sends one query for each type, tests text itself, pages until the top k is proved, and
merges. A text comparison on the peer would put `900` above `2015`. Cost: twice the queries for each such
field, at most 4 such fields, and an error after 10 further pages. The query for a type that no row has
searches every range.

**Test.** `tests/unit/http/test_page.py`
