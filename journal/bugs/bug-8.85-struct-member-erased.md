# 8.85: a struct's member was erased if another got a value

- **Found by** a model testing the fix of 8.73.
- **Symptom.** A Parquet row whose `contact.email` became null and whose `contact.phone` got a value lost the email, without `--remove-field`.
- **Cause.** A struct's nulls are left out, so it looked like a map whose entries are replaced. So did a JSON object that gained only a null.
- **Fix.** The reader names the fields that hold structs, and only a new value suggests a map. `--remove-field a.b` also covers `a.b.c`.
- **Cost.** Such a run needs `--remove-field`.
- **Test.** `tests/unit/files/test_nested_fields.py`.
- **A second model tried** structs within lists, structs and maps. It found [8.145](bug-8.145-struct-in-map.md).
