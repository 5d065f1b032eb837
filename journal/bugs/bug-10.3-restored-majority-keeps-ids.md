# 10.3: three restored voters confirmed each other's ids

- **Found by** an independent tester's script. The other two were down at the snapshots, and ran at the resume.
- **Symptom.** All five answered without acknowledged writes, for 1 to 4 s.
- **Cause.** The id check waited only for voters with an open link, and the links were part of the snapshot. So was the backoff that fails a call without dialing.
- **Fix.** Unless 4 voters confirm, the check waits for every call, and dials despite a backoff. Any peer that answers must confirm, also one that has since changed its id.
- **Cost.** After a clock step, two silent voters hold a member for 2 s.
- **Tests.** `test_restored_majority_loses_its_ids_to_voters_that_were_down_at_the_snapshots`, which failed in 6 of 6 cases before, and `WITHOUT_EVERY_ANSWER` in `formal/resumes.pml`.
  The simulator had missed it because its snapshots closed the links among the restored voters.
