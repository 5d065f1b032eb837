# `sync` removed a field of a re-embedded topic

Found by a model testing the clients and commands. 100 of 200 licences went with exit code 0. So did all, if
`import` had published the new vectors.

**Cause.** The check united the field names of a source's new rows, and skipped rows that were published.

**Fix.** It counts each field over all old and all new rows of a source. Comparing only the unpublished rows
was tried first, and refused a valid file after an interrupted run. Cost: withdrawing the only topic with some
field needs `--remove-field`.

**Test.** `tests/unit/files/test_dialects.py`
