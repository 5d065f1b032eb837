# 10.71: a partial `restore` with `--max-delete` can withdraw a source that has moved

- **Found by** the design of the file commands.
- **Cause.** The source's only vector was in the missing range, and is now outside it. Neither the export nor the index tells it from a source that was added later.
- **Fix.** Open. Without `--max-delete`, the restore is refused. Deleting nothing for a partial export would be safe, but would end its use for undoing a bad `sync`, and was not tried.
- **Test.** `test_partial_restore_keeps_a_source_that_has_left_the_missing_range`, an expected failure.
