# 10.51: `words` matched fragments of words

- **Found by** an independent tester's script, and a review of the documented rule.
- **Symptom.** `zmir` matched "İzmir", and `izmir` did not. `niederschlag` missed the word with a soft hyphen. Hindi's "year" and "rain", which differ in a vowel sign, were one word.
- **Cause.** Marks and format characters were separators, also the marks that case folding adds. The manual had the same wrong rule.
- **Fix.** The [new rule](../word-rule.md). Field indexes are rebuilt, and 0.6.0 and later releases refuse each other's `words`.
- **Tests.** `tests/unit/index/test_words.py`, `test_two_releases_answer_only_the_filters_on_which_they_agree`.
