# 10.35: `sync --text-column` exceeded its 400 MiB

- **Found by** an independent tester's script: 431 to 445 MiB for 60,000 rows.
- **Cause.** The model stayed loaded during the writes, which need 140 MiB of their own. While it loaded, its weights were in memory three times: as the file, as tensors, and in the session.
- **Fix.** The model is unloaded after each partition's rows are embedded, which costs one load for each 250,000 rows with a new text. The file's bytes are freed before the session is created.
- **Wrong guess.** Freeing the file alone lowered the peak of the load from 372 to 308 MiB, and left that of the command at 419 to 458.
- **Tests.** `test_model_is_unloaded_after_the_rows_of_a_file_are_embedded`, `test_file_of_weights_is_freed_before_the_session_copies_them`.
