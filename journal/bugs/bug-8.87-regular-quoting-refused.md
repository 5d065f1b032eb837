# 8.87: regularly quoted TSV was refused

- **Found by** a model testing the fix of 8.34. 0.4.0 reads these files.
- **Symptom.** `import` refused a file by `sqlite3` whose licence column had only `"CC BY 4.0"`. It also refused Excel's quoting in a last row without a line break.
- **Cause.** Each column had to show the writer's rule with 3 values, and each quoted row had to have Excel's line break.
- **Fix.** One column shows the rule for the file, and the header shows the line break. Every column must still be consistent. It has no cost.
- **Test.** `tests/unit/files/test_dialects.py`.
- **A second model tried** 9 sets of titles written by `sqlite3` and by PostgreSQL as CSV. Only a file with two quoted values needed an option, as documented.
