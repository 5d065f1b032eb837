# 8.93: `leave` was killed in a container that pipes the peer's log

- **Found by** a model testing the fix of 6.5.
- **Symptom.** With `sh -c 'topicring serve ... | cat'` as process 1, `leave` got SIGKILL although the peer had left.
- **Cause.** The peer waited for the command only if it was the only child of process 1.
- **Fix.** It waits for any command that has entered the container, unless process 1 has adopted the peer as a daemon and has other children.
- **Failed fixes.** The first covered only children of process 1. The second required ancestors with one child each, and so missed a container with a sidecar.
  The third took a child of process 1 in another session for a daemon, and so missed an init that calls `setsid`.
- **Cost.** In a container that outlives its peer, the command returns just before the peer exits.
- **Test.** `test_leave_reports_success_inside_the_container_of_its_peer`.

**Retested by another model.** `leave` succeeded in four more pid namespaces: with two sidecars, a background pipeline, a daemon, and `setsid -w timeout`.
