# 10.536: a worker's warning named the first worker's quarantined copy

- **Found by** an independent tester, on real hosts with workers.
- **Symptom.** Each worker warned of "quarantine-1 in the data directory". An operator who followed the second one's advice moved the first one's copy.
- **Cause.** The name was relative to the worker's own directory.
- **Fix.** All five such messages give the path below `--data-dir`.
- **Test.** `tests/integration/test_workers.py::test_warning_names_a_quarantined_copy_below_the_hosts_directory`.
