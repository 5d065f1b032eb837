# 10.34: two texts with one embedding refused a file

- **Found by** an independent tester's script, with "Sea ice" and "sea ice" for one source.
- **Cause.** The comparison of repeated rows included `_text_digest`.
- **Fix.** It ignores that field, and keeps the row with the smallest digest.
- **Tests.** `test_texts_that_the_model_does_not_distinguish_are_one_descriptor`.
