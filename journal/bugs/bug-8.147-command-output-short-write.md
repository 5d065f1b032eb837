# 8.147: commands printed part of their output, and exited with 0

- **Found by** a model testing the client commands. 0.4.0 has it too.
- **Symptom.** With `PYTHONUNBUFFERED`, `query --csv` wrote 65,536 of 147,824 bytes to a full disk or a non-blocking pipe, without a message. Without it, such a pipe gave exit code 120.
- **Cause.** That of [3.2](bug-3.2-short-write.md), whose fix covered only `export`.
- **Fix.** Every command's standard output writes all bytes, waits for a non-blocking pipe, or fails with exit code 1. It has no cost.
- **Test.** `test_output_that_exceeds_file_size_limit_fails` in `tests/unit/files/test_inherited_streams.py`.
- **A second model tried** `head`, terminals, full, closed and non-blocking outputs, Ctrl-C, `serve` and `bench`. The fix held.
