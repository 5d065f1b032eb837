# 10.57: an unproven export replaced a complete backup

- **Found by** a comparison of the manual's promises.
- **Cause.** The file was renamed into place whenever it was written to its end, also before exit code 3.
- **Fix.** An unproven or partial export is saved as `incomplete-NAME` if `NAME` exists and is not empty. Discarding it would leave a ring that is always busy without new backups. Reading the old file's record was rejected: a file of an unknown format would have to count as complete anyway.
- **Test.** `test_unproven_export_is_saved_beside_an_earlier_one`.
