# 10.169: a stop grant did not follow its holder to another group

- **Found by** reading; the design of planned stops recorded it.
- **Symptom.** In the simulator, a split moved both holders to the new group, which granted two more stops. That would have left 1 of 5 voters.
- **Cause.** A grant is in the log of the group that gave it.
- **Fix.** Until its grant expires, the holder has each group that it enters log it, without a check. So does a peer that was told to stop while it had no group.
- **Rejected, without a trial.** Keeping holders from moving: a peer that asks all the time could block a repair or a split.
- **Limit.** A turn cannot be withdrawn. A group that has given its own two turns before a holder arrives, or in the moment before it hears of it, has three holders. Groups with a member of 0.6.0 are not told.
- **Test.** `tests/simulation/test_stop_grants.py::test_grant_follows_its_holder_into_the_new_group_of_a_split`.
- **Expected to fail.** `test_grant_follows_its_holder_into_a_group_with_an_older_member`.
