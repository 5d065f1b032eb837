# A fenced member frees its disk space only after a timeout

**Found by** the simulator, in a random run with resource limits that ended with `recover`.

**Symptom.** A paused voter resumed, quarantined its copy and rejoined. The redundant copy used its disk reserve, so the range of 3 voters refused registrations for up to 15 s.

**Cause.** The task that deletes redundant copies still waited on the low-space signal of the closed replica, and missed that of the new one.

**Fix.** Closing a replica ends that wait. Random runs with resource limits or slow links draw a recovery fault again; it had been left out of them when this run failed.

**Cost.** None.

**Test.** `test_a_running_member_that_is_fenced_frees_its_space_without_a_timeout`.
