# 8.117: `leave` returned before the peer's exit if the container's own script ran it

- **Found by** a model reviewing the fix of 8.93.
- **Symptom.** Process 1 started `serve`, and later `leave`. The command reported success while the peer still ran.
- **Cause.** The peer took the shared process group for a pipeline, and waited for the command, instead of the reverse.
- **Fix.** It does not wait for a descendant of process 1, unless it is process 1 itself.
- **Cost.** None.
- **Test.** `test_leave_waits_for_the_exit_if_the_script_of_the_container_runs_it`.
- **Retested.** It also held with the peer in a subshell or a pipeline, and with `leave` as process 1.
