# 10.514: behind a proxy with a small body limit, `sync` could never change rows

- **Found by** an independent tester's script, at 128 KiB and 2,000 changed rows.
- **Cause.** `get_many` always posted 2,000 ids. The clients' other batches are split after 413.
- **Fix.** It halves the ids.
- **Test.** `test_lookup_is_split_after_413`.
