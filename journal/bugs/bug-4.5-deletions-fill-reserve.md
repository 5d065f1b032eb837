# Deletions of absent ids filled the disk reserve

**Found by** a model testing replication.

**Symptom.** 4 million absent ids filled the disks of a range that already refused registrations, and it served nothing afterwards.

**Cause.** Only registrations were checked for room or counted towards the next measurement, but each deleted id takes 104 bytes in the log and the records.

**Fix.** In a full range, ids that delete nothing draw on an allowance for each publisher and one for the range, in proportion to the margin. Refusing them all was rejected: a deletion by source and a client's cancellation need a few before a real deletion.

**Cost and limits.** A large deletion of mostly absent ids gets `insufficient_storage` in a full range. So it does once the publisher's records exceed a voter's remaining disk space or memory, or they could stop others' registrations.

**Test.** `tests/simulation/test_record_limits.py`: `test_full_range_limits_only_deletions_that_free_no_space`.

**Memory, and followers.** The first early limit looked only at the leader's disk, and its allowance was sized by the disk's margin.
Now a member whose spare disk or memory nears the size of the records reports it to the voters, in a new one-way message, and the allowance is sized by those bytes.
One request always fits an unused allowance; otherwise a nearly full range would refuse a batch's cancellation that a full one accepts.

On 3 real peers with about 40 MiB to spare, 300 deletions of 2,000 absent ids alternated with another publisher's registrations.
158 of 300 registrations got 507 before, and none after (one run each). The tests are `test_absent_ids_do_not_take_the_last_memory_*`.
