# 10.533: commands found no peer while the first worker was down

- **Found by** an independent tester's script, on real processes.
- **Symptom.** `doctor`, `stop` and `recover` said "no peer is running" while another worker voted. An operator would then stop the host without a turn.
- **Cause.** They connected only to the first worker's control socket.
- **Fix.** They use the first worker that accepts. `leave` then names the worker that is down.
- **Also.** A plain `recover` waited 600 s for a worker that hung, and then failed. It now skips one that gives no status within 8 s, and says so.
- **Limit.** A first worker that hangs still accepts connections, so the other commands wait for it until their timeout, and say that it did not answer.
- **Tests.** `test_commands_reach_the_host_while_its_first_worker_cannot_start` and `test_recover_does_not_wait_for_a_hanging_worker`, in `tests/integration/test_workers.py`.
- **Expected to fail.** `test_second_worker_answers_for_a_failed_first_one` with a hanging worker.
