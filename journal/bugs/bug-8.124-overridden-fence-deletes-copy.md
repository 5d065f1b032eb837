# 8.124: a member deleted its copy if its fence was lifted while it closed

- **Found by** a model reviewing the code. Shown only in the simulator, with constructed fences.
- **Symptom.** A member received a fence of its group, and 1 to 3 loop iterations later one that found the group live. It deleted its replica.
- **Cause.** A fence ends a membership as a removal does, and the caller tells them apart by checking the fences again. The retention of old copies put a wait between the two checks.
- **Fix.** The caller also checks before that wait. It keeps the copy, and reopens it.
- **Cost.** None.
- **Test.** `test_copy_survives_a_fence_that_is_lifted_while_the_replica_closes`.
- **Retest.** On real processes, a paused majority resumed 0 to 1 s after the fence, 3 times, and no row was lost. That is unlikely to have hit the window of this bug.
  Without the fix, the test fails for 1, 2 and 3 iterations, so the simulator does reach the window. No real run has.
