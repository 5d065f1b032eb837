# A JSON null erased a published value

Found by a model testing the file commands. 200 of 200 licences were erased without `--remove-field`.

**Cause.** The check compared the names of the new fields, and not their values.

**Fix.** A value that becomes null, blank, `[]` or `{}` counts as removed, in `import`, `sync` and `register`.
Emptying a list on purpose now needs the option too.

**Test.** `tests/unit/files/test_dialects.py`
