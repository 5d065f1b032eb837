# 10.207: the key commands failed on a file system without hard links

- **Found by** an independent code review. An offline drive usually has FAT or exFAT.
- **Cause.** A file was created exclusively only with `link`.
- **Fix.** Without links, the name is reserved with `O_EXCL` and then replaced. A crash in between leaves an empty file, and never a wrong key. `ENOSYS` now means the same in the data directory too.
- **Test.** `test_exclusive_write_needs_no_hard_link`.
