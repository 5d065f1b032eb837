# `init --sample` refused an importable file

Found by a model testing the file commands. One long title made it advise `--truncate`, which it lacks.

**Cause.** It validated metadata that it does not use, with the messages of `import`.

**Fix.** A sample's metadata is not read, and its errors advise only an edit of the file.

**Test.** `tests/unit/files/test_dialects.py`

A second model tried 17 samples, with invalid metadata, several publishers, escapes and other encodings. Each that `import` reads without an option was accepted, and no error advised an option.
