# 10.400: `recover` from standby members loses the last acknowledged writes (partly open)

- **Found by** an independent tester's script. It is beyond the fault model, and a cost of [standby members](../readers.md).
- **Symptom.** A group of 12 takes 60 writes a second, and all 5 voters are lost for good. `recover` chose the newest of the 7 standby copies, warned with `MAY BE LOST`, and lost 19 and 7 writes (the last 0.39 and 0.24 s; 2 runs).
- **Cause.** In 0.6.0, every healthy learner had a lease, so each commit waited for it. A standby member has none, and gets its entries every 4 s. At a low load, the voters were the only members with every write.
- **Fix.** One learner keeps its lease, preferably on no voter's host (`ReaderPolicy._choose_backup_id`). It is still published as standby, so no link or route changes.
- **Cost.** One more append for each write: a learner with a lease took 4.6 to 8.8 ms of CPU a second, and a deferred one 1.9 to 3.4 ([measured earlier](../standby-members.md#results)). Its crash delays writes by up to 3.5 s, like a voter's.
- **Rejected, without a trial.** Sending each append to the standby members in turn loses less if that learner is lost too, but each such append costs a cold process a sync, and no survivor is certain to be complete.
- **Remains.** If all 6 are lost at once, up to 5 s of writes are. Only sending every write to every member avoids that, which [saturated 1,000 peers](../standby-members.md#problem).
- **Tests.** `test_recovery_from_learners_keeps_acknowledged_writes`, and `test_recovery_from_any_learner_keeps_acknowledged_writes`, which is expected to fail with standby members.
