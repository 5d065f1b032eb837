# 8.49: an export to `/dev/fd/N` replaces the file behind the descriptor

- **Found by** a model testing the fix of 8.16 on real processes. 0.4.0 has it too.
- **Symptom.** `export --format jsonl --output /dev/fd/3 3>>FILE` exits with 0, and the file's earlier lines are gone; likewise with `/dev/stderr`.
  If the file was unlinked, the descriptor gets nothing, and the rows are in a new file, `FILE (deleted)`.
  Through a symbolic link to `/dev/stdout`, the summary line follows the rows in a pipe.
- **Cause.** `export` recognizes three spellings of standard output. `open_atomically` resolves any other path of a regular file, and replaces its target.
- **Fix.** `export` follows the path's links one at a time. If one is an entry of its own descriptor table, it writes to that descriptor, at its offset;
  to another process's it appends. The summary is omitted if that file is also standard output. Opening every such path for appending was rejected:
  the shell's offset would not advance, and its next write would overwrite the rows.
- **Cost.** Such an export is not atomic. It ends with `EXPORT FAILED` after a failure, as on standard output.
- **Tests.** `tests/unit/files/test_inherited_streams.py`.
