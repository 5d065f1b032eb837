# 10.530: the retry after a full disk consumed the reserve

- **Found by** an independent tester's script, on real processes. 0.6.0 has it too.
- **Symptom.** After 20 s on a full disk, a peer could store no value. It forgot a later revocation at its restart, and would have forgotten a fence.
- **Cause.** The 2 MiB probe released the 128 KiB reserve, and wrote into that space. Its file was unlinked, but the error's traceback kept the descriptor, and so the blocks.
  The simulated file system counts only files that have a name, so its test of this case passed.
- **The same mistake elsewhere.** A failed value, a failed rewrite of the log and the log of a failed new copy kept their blocks too. The stored error kept the closed replica and its files.
  And once a value had grown on a full disk, the whole reserve no longer fitted, so its remainder was deleted, for any other process to take.
- **Fix.** The probe never releases the reserve. Those files are truncated after a failure. The lifecycle keeps the error without its traceback. A partial reserve stays.
- **Rejected.** Truncating everything that `use_temporary_path` deletes: it may be a hard link to a live segment.
- **Tests.** The last three of `tests/unit/storage/test_space.py`.
