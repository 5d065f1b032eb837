# 10.145: without hard links, a range that fitted was never installed

- **Found by** an independent tester's script.
- **Symptom.** The joiner downloaded the range, reported a failed disk, and started again.
- **Cause.** The install copied every staged file before it freed any.
- **Fix.** Each file adopts its copy, and frees the staged original before the next. One segment is within the reserve.
- **Rejected.** A rename from the staging directory: its durability would depend on two directories.
- **Tests.** `test_checkpoint_without_links_holds_only_one_file_twice`.
