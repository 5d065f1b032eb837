# 10.141: `leave` removed the only peer with writes that the ring lacked

- **Found by** an independent tester's script.
- **Symptom.** `leave` exited with 0, the `lost_writes` alert disappeared, and `--restore` found nothing.
- **Cause.** The departure never looked at the quarantine. A retiring worker took the same path.
- **Fix.** A departure first compares each quarantined copy with its keys' owners. It refuses, and names the directory, for lost writes or for keys whose owner does not answer within 10 s.
- **Rejected.** Refusing for every copy that is not redundant: the newest three stay for inspection, and an unreadable one helps no recovery.
- **Tests.** `test_a_peer_leaves_only_once_the_ring_has_its_lost_writes`.
