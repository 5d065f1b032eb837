# 10.510: after a lost response, a deletion by source reported that there was nothing to delete

- **Found by** an independent tester's script. `delete_source` returned `[]` for 3 deleted descriptors, and the command printed "has no descriptor".
- **Cause.** The retry lists the source again, and a response names only what its own copy deleted.
- **Fix.** The client lists the source first, and adds the listed ids that the deletion no longer finds. If that listing failed and a response was lost, it raises `OutcomeUnknownError`. A second tester showed that we had omitted this check where the deletion is partial, although an unreachable range is what makes the listing fail.
- **Options that lost.** An error after every lost response would end the failover of updates, and cannot see a copy that a proxy sent. The peers record no ids for a request, since the ids are in many ranges.
- **Cost.** One more lookup by source in each call. Beside an unreachable range, the deletion starts up to an eighth of its timeout later. Overlapping calls may both return an id, and a lost attempt's deletion of a descriptor that was registered during the call is omitted.
- **Test.** `test_result_has_the_ids_that_another_copy_deleted`, and the two after it.
