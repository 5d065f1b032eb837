# 10.538: on a phone, the page's selected values were off screen

- **Found by** an independent tester, in Chromium. The fix of [10.67](bug-10.67-page-facets.md) missed it, which a test of each finding then showed.
- **Symptom.** A selected facet value carried over to the next search, and nothing on the screen said so.
- **Cause.** The selections stood in the form, and a phone scrolls from there to the list.
- **Fix.** They stand above the list.
- **Test.** `tests/unit/http/test_page.py::test_phone_shows_a_selection_that_carries_over`.
