# 10.47: `sync` withdrew sources for a file that was cut in a truncated column

- **Found by** an independent tester's script.
- **Cause.** The guard listed the columns that can hide a cut, and knew only ignored ones. A cell that `--truncate` shortens hides one too.
- **Fix.** An unchanged last row counts as whole only if its vector, its metadata or its text digest depends on all of its last cell.
- **Limit.** A cut that removes only characters without a value, such as a number's trailing zeros, looks like one between two rows.
- **Test.** `test_file_that_is_cut_in_its_last_cell_deletes_nothing`.
