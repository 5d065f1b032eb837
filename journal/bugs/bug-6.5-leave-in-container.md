# 6.5: `leave` in a container was killed before it reported success

- **Found by** a model testing the operator's tools.
- **Symptom.** SIGKILL and no output, although the peer had left.
- **Cause.** The command waited for the peer's exit, which ends the pid namespace.
- **Fix.** A peer that is process 1, or its only child, waits up to 5 s for the command's exit instead.
- **Cost.** In a container, the command returns once the peer has left, just before it exits.
- **Test.** `test_leave_reports_success_inside_the_container_of_its_peer`.
