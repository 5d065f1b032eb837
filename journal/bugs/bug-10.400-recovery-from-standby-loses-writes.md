# 10.400: `recover` from standby members loses the last acknowledged writes (open)

- **Found by** an independent tester's script. It is beyond the fault model, and a cost of [standby members](../readers.md).
- **Symptom.** A group of 12 takes 60 writes a second, and all 5 voters are lost for good. `recover` chose the newest of the 7 standby copies, warned with `MAY BE LOST`, and lost 19 and 7 writes (the last 0.39 and 0.24 s; 2 runs).
  With one survivor, expect up to 5 s. Nothing was lost if the writes had stopped 6 s earlier, or with 0.6.0.
- **Cause.** In 0.6.0, every healthy learner had a lease, so each commit waited for it. A standby member has none, and gets its entries every 4 s. At a low load, the voters can be the only readers.
- **Option, not built.** Keep one learner of another host or institution as a reader. Each write would then cost one more append, and only that learner's survival would help.
- **Test.** `test_recovery_from_learners_keeps_acknowledged_writes`, which is expected to fail with standby members, and passes without them.
