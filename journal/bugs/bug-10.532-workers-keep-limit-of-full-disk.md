# 10.532: workers that started on a full disk never used the freed space

- **Found by** an independent tester's script, on real processes.
- **Symptom.** Registrations got 507, and `doctor` reported 0.1 MiB free, long after 398 MiB had been freed.
- **Cause.** The supervisor measured the host's capacity once, and each worker kept its share as a fixed limit.
- **Fix.** The first worker that serves measures it every 5 s, in a disk thread, and shares the result in the workers' table.
- **Rejected.** Lowering the shares when other files grow: a worker over its limit gives up its copy, which a peer without workers does not.
- **Limit.** The capacity that a worker advertises to the balancer is still that of its start, as for any peer.
- **Test.** `tests/unit/server/test_worker_limits.py`.
