# 8.93: `leave` was killed in a container that pipes the peer's log

- **Found by** a model testing the fix of 6.5.
- **Symptom.** With `sh -c 'topicring serve ... | cat'` as process 1, `leave` got SIGKILL although the peer had left.
- **Cause.** The peer waited for the command only if it was the only child of process 1.
- **Fix.** It also waits if it shares the process group of its parent, and each further ancestor has one child, as an init above a shell has.
- **Failed fix.** The first covered only children of process 1.
- **Cost.** None.
- **Test.** `test_leave_reports_success_inside_the_container_of_its_peer`.
