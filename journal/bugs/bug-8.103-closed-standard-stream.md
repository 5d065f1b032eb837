# 8.103: a closed standard stream gave a traceback, or discarded an export

- **Found by** a model testing the fix of 8.49.
- **Symptom.** `export >&-` and `import - <&-` printed a traceback. `export --output /dev/stderr 2>&-` exited with 0, and wrote to the null device.
- **Cause.** The command opens the null device for each closed standard stream, and Python leaves the stream's object as `None`.
- **Fix.** The file commands refuse such a stream, with exit code 2.
- **Cost.** None.
- **Test.** `tests/unit/files/test_inherited_streams.py`
