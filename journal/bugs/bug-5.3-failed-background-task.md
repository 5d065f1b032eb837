# 5.3: a failed background task was only logged

- **Found by** a model reviewing the code.
- **Symptom.** Five seconds without a free file descriptor ended the leader's saturation reports. An injected `MemoryError` left a handoff frozen, with all peers ready.
- **Cause.** `TaskSet` passed a failure to the loop's exception handler, and the server had none. The simulator fails a run on that event, so it never showed what a real peer does next.
- **Fix.** A task is critical by default: if it fails, the peer stops and exits with 1 and the reason. Tasks that serve one request, and compactions, which
  are started again, are exempt, so a request cannot end a peer. Restarting each task was rejected, because it may have stopped halfway through a change of state.
  A brief shortage must not end the peer either: host measurements keep their last value without a descriptor, which also keeps `--max-memory` in force,
  and root updates that cannot be applied wait for a later gossip round.
- **Cost.** A peer without a supervisor stays down after such a failure. For callbacks, see [10.537](bug-10.537-failed-timer-only-logged.md).
- **Tests.** `test_peer_exits_with_the_reason_if_a_background_task_fails`, `test_measurement_keeps_its_value_without_a_free_file_descriptor`.
