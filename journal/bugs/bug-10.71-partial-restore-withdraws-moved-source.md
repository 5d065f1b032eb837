# 10.71: a partial `restore` with `--max-delete` could withdraw a source that had moved

- **Found by** the design of the file commands.
- **Cause.** The source's only vector was in the missing range, and is now outside it. Neither the export nor the index tells it from a source that was added later.
- **Fix.** An export that lacks a range now deletes a source's descriptors only if that source gets at least as many rows from it. The others are kept and counted, whatever `--max-delete` says, so the refusal that asked for that option is gone.
- **Cost.** Such an export still undoes a bad `sync`'s deletions and changes, but no longer its additions. `sync --ignore-export-record` or `delete` removes those.
- **Limit.** A source with one topic in the export and one in the missing range, whose two vectors were since replaced by a single other one, loses that one for its exported topic.
- **Test.** `test_partial_restore_keeps_a_source_that_has_left_the_missing_range`.
