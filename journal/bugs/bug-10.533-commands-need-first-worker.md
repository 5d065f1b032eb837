# 10.533: commands found no peer while the first worker was down

- **Found by** an independent tester's script, on real processes.
- **Symptom.** `doctor`, `stop` and `recover` said "no peer is running" while another worker voted. An operator would then stop the host without a turn.
- **Cause.** They connected only to the first worker's control socket.
- **Fix.** They use the first worker that accepts. `leave` then names the worker that is down.
- **Test.** `tests/integration/test_workers.py::test_commands_reach_the_host_while_its_first_worker_cannot_start`.
