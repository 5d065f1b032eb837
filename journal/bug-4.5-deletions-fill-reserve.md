# Deletions of absent ids filled the disk reserve

**Found by** a model testing replication.

**Symptom.** 4 million absent ids filled the disks of a range that already refused registrations, and it served nothing afterwards.

**Cause.** Only registrations were checked for room or counted towards the next measurement, but each deleted id takes 104 bytes in the log and the records.

**Fix.** In a full range, ids that delete nothing draw on an allowance for each publisher and one for the range, in proportion to the margin. Refusing them all was rejected: a deletion by source and a client's cancellation need a few before a real deletion.

**Cost and limits.** A large deletion of mostly absent ids gets `insufficient_storage` in a full range. So it does once the publisher's records exceed the leader's remaining disk space, or they could stop others' registrations. Memory has no such early limit.

**Test.** `tests/simulation/test_record_limits.py`: `test_full_range_limits_only_deletions_that_free_no_space`.

**Open.** `test_absent_ids_do_not_take_the_last_memory_of_a_range` is an expected failure. The allowance is sized by the disk's margin, so applying it earlier would not bound the use of memory; that was not tried.
