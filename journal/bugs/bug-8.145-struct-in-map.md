# 8.145: a member of a struct within a Parquet map was erased

- **Found by** a model testing the fix of 8.85.
- **Symptom.** In a map of structs, `email` became null while `phone` got a value. `import` and `sync` erased the email without `--remove-field`.
- **Cause.** The search for structs stopped at a map, and skipped a `metadata` column that is one.
- **Fix.** It includes a map's items.
- **Cost.** Replacing an entry of a published map of structs needs `--remove-field` too, as it does for a map within a struct.
- **Test.** `test_member_of_struct_in_map_is_protected` in `tests/unit/files/test_nested_fields.py`.
- **A second model tried** new entries, new members and a removed member, in `metadata` and in another column. Only the removal is refused.
