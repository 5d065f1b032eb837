# 8.49: an export to `/dev/fd/N` replaces the file behind the descriptor (open)

- **Found by** a model testing the fix of 8.16 on real processes. 0.4.0 has it too.
- **Symptom.** `export --format jsonl --output /dev/fd/3 3>>FILE` exits with 0, and the file's earlier lines are gone; likewise with `/dev/stderr`.
  If the file was unlinked, the descriptor gets nothing, and the rows are in a new file, `FILE (deleted)`.
  Through a symbolic link to `/dev/stdout`, the summary line follows the rows in a pipe.
- **Cause.** `export` recognizes three spellings of standard output. `open_atomically` resolves any other path of a regular file, and replaces its target.
- **Fix.** None was tried.
- **Test.** `test_export_to_descriptor_path_appends` in `tests/unit/files/test_inherited_streams.py` is expected to fail.
