# One `like` failed its whole batch

Found by a model testing the exactness of reads. With one range down, 100 unrelated queries were
`unavailable`.

**Cause.** All lookups had to end before any search began.

**Fix.** Searches wait for lookups for an eighth of the timeout, and those of later lookups follow separately.
Shortening the lookups' timeout would have failed slow ones that can succeed.

**Test.** `tests/unit/http/test_batch_lookups.py`
