# 10.72: the repetition of an interrupted `sync` can need `--max-delete`

- **Found by** the design of the file commands.
- **Cause.** A source gets all its new rows before it loses an old one. If it has over 100, and 1% of the publisher's, the old ones that an interruption leaves look like rows that the file has lost. The repetition of a partial `restore` is refused likewise.
- **Fix.** Open. The repetition sees a file with a subset of a source's published rows, exactly as after a truncation, so only a record of the interrupted run could tell them apart. Rounds within one source would let an interruption leave it with neither all its old nor all its new rows.
- **Test.** `test_interrupted_move_of_one_large_source_is_completed`, an expected failure.
