# 10.163: a worker that could not open its directory reported no fault

- **Found by** an independent tester's script, on real processes.
- **Symptom.** It retried for ever, with no `topicring_fault` and no warning in `status`.
- **Cause.** Only a worker's exit set its failure, and a worker that may hold a copy does not exit after a disk error.
- **Fix.** Each failed attempt sets the failure. A worker that has been starting for 120 s is reported too, because a hung disk returns no error.
- **Test.** `tests/integration/test_alerts.py::test_worker_that_cannot_open_its_directory_is_a_fault`, and `tests/unit/server/test_worker_warning.py`.
