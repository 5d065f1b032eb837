# 10.208: `sync` withdrew sources for a file that was cut in an ignored column

- **Found by** an independent tester. A CSV file ended inside its last column, which was not published, and 99 of 1,000 sources were withdrawn with exit code 0.
- **Cause.** The guard assumed that a cut row differs from its published row, so an unchanged last row proved the file whole.
- **Fix.** If the last column is ignored, a file without a final line break deletes nothing.
- **Rejected.** Refusing that for every such file: some spreadsheets never write the final line break, and an unchanged last cell does show that its row is whole.
- **Test.** `test_sync_deletes_nothing_for_a_file_that_is_cut_in_an_ignored_column`.
