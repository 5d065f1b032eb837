# 10.168: on 3 hosts with workers, `stop` waited for its whole timeout

- **Found by** an independent tester.
- **Symptom.** It waited for over 240 s, where 3 single peers are refused at once.
- **Cause.** The refusal counted members, but the workers of a host stop together and have one voter.
- **Fix.** It counts credentials.
- **Test.** `tests/integration/test_workers.py::test_one_of_three_hosts_is_refused_a_stop_without_a_wait`.
