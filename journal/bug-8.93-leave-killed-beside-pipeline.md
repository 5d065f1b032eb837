# 8.93: `leave` was killed in a container that pipes the peer's log

- **Found by** a model testing the fix of 6.5.
- **Symptom.** With `sh -c 'topicring serve ... | cat'` as process 1, `leave` got SIGKILL although the peer had left.
- **Cause.** The peer waited for the command only if it was the only child of process 1.
- **Fix.** It also waits if it is a child in the process group of process 1. A deeper descendant still does not.
- **Cost.** None.
- **Test.** `test_leave_reports_success_inside_the_container_of_its_peer[pipeline]`.
