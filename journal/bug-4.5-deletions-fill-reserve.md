# Deletions of absent ids filled the disk reserve

**Found by** a model testing replication.

**Symptom.** 4 million absent ids filled the disks of a range that already refused registrations, and it served nothing afterwards.

**Cause.** Only registrations were checked for room or counted towards the next measurement, but each deleted id takes 104 bytes in the log and the records.

**Fix.** In a full range, ids that delete nothing draw on an allowance for each publisher and one for the range, in proportion to the margin. Refusing them all was rejected: a deletion by source and a client's cancellation need a few before a real deletion.

**Cost and limits.** A large deletion of mostly absent ids gets `insufficient_storage` in a full range. A publisher's records can still take up to 123 MB, so on a nearly full disk they stop registrations until they expire.

**Test.** `tests/simulation/test_record_limits.py`: `test_full_range_limits_only_deletions_that_free_no_space`.
