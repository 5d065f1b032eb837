# 10.48: restoring an incomplete export into an empty ring exited with 0

- **Found by** an independent tester's reading.
- **Cause.** The exit code depended only on the descriptors that were kept for lack of proof, and an empty ring has none.
- **Fix.** `restore` also exits with 3 if the export lacks a range, has lost its record, or is unproven for a restored publisher.
- **Test.** `test_restore_of_a_partial_export_into_an_empty_index_exits_with_3`.
