# 8.73: a nested value was erased without `--remove-field`

- **Found by** a model testing the file commands. 0.4.0 has it too.
- **Symptom.** `import` replaced a published `contact.email` by null, with exit code 0.
- **Cause.** The check for removed fields compared only the top level of the metadata.
- **Fix.** It descends into objects and lists, and names the path. A member that disappears counts too, because Parquet's null struct fields are left out.
  It does not count if the object gains a key, as a map does whose entries are replaced. A list that is only shortened is a change, as before.
- **Cost.** Such a run of `import`, `sync` or `register` needs `--remove-field`.
- **Tests.** `tests/unit/files/test_nested_fields.py`.
