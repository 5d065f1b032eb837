# A repeated JSON key dropped a condition

Found by a model testing the clients. Two conditions on `metadata.year` returned rows that failed the first.

**Cause.** msgspec keeps the last member, and has no hook for this.

**Fix.** Every request body and JSON option is checked with the standard decoder's `object_pairs_hook`, unless
all its strings differ. This replaces the batch decoder's own count of fields, which ran too late. Cost: a
batch is parsed twice.

**Test.** `tests/unit/http/test_json_text.py`

A second model tried escaped and astral spellings of a key, repeated operators, and repeated arrays of 0 to 500 items, in bodies, options and files. All were refused.
