# A run within its quota stopped half applied

Found by a model testing the file commands. `sync` left 5,000 sources with both vectors, and no `import` added
the last 2,000 of 62,000 rows.

**Cause.** Neither command knew the quota, and a peer charges a replacement as a new row.

**Fix.** They read the quota from the token, and refuse before the first write if the peak does not fit.
Replacements go first, in calls that fit the free quota, and wait for the recount. Cost: one count for each
`import`. A publisher exactly at its quota cannot replace metadata, and `import` may skip the check if the
count fails.

**Test.** `tests/unit/files/test_repetition.py`
