# A closed standard error failed the file commands

**Found by** a model testing [the fix of closed streams](bug-8.103-closed-standard-stream.md).

**Symptom.** `export 2>&-` and `import FILE 2>&-` exited with 1 and no message. `delete --publisher NAME <&-` printed a traceback.

**Cause.** Python leaves a closed stream's object as `None`. The progress display and the confirmation prompts used it.

**Fix.** Without standard error, no progress is shown. `delete` and `recover` refuse to prompt without standard input.

**Cost.** None.

**Test.** `tests/unit/files/test_inherited_streams.py`.

A second model tried `export`, `import`, `sync` and `delete` with up to three streams closed. Each worked or was refused.
