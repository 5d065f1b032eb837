# 10.49: `query --fields title,year` returned no metadata, and no message

- **Found by** an independent tester's reading.
- **Cause.** The text was one key, which no descriptor has. `metadata.title` was too.
- **Fix.** The command is refused if no nearby descriptor has that key, and one has a part of it. Splitting at commas was rejected, because a key may contain one.
- **Test.** `tests/unit/files/test_query_fields.py`.
