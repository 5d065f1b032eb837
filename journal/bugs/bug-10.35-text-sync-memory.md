# 10.35: `sync --text-column` exceeded its 400 MiB

- **Found by** an independent tester's script: 431 to 445 MiB for 60,000 rows.
- **Cause.** While the model loaded, its weights were in memory three times: as the file, as tensors, and in the session.
- **Fix.** The file's bytes are freed before the session is created.
- **Tests.** `test_file_of_weights_is_freed_before_the_session_copies_them`.
