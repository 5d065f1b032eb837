# 2.15: invalid UTF-8 selected another source

- **Found by** a model that checked earlier reports.
- **Symptom.** `source=caf%E9` deleted the source that ends in U+FFFD.
- **Cause.** The query string was decoded with replacement.
- **Fix.** Invalid bytes are kept, and the parameter is refused.
- **Cost.** None.
- **Tests.** `tests/unit/http/test_ignored_input.py`.
