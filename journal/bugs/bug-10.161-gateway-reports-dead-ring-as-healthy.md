# 10.161: a gateway reported a ring without any leader as healthy

- **Found by** an independent tester's script, on real processes.
- **Symptom.** After a power cut, it answered every query with 503, and exported 0 leaderless ranges and `topicring_ready` 1.
- **Cause.** Leaderless ranges were reported by live leaders and by a peer's own membership. A gateway has no membership, and there was no leader.
- **Fix.** A peer without a group runs the members' probe, up to the first live range. A gateway that finds none is not ready.
- **Cost.** One call every 5 s, and none while new records arrive. Without that exception, thousands of joining peers would probe through their few seeds.
- **Test.** `tests/simulation/test_gateways.py::test_gateway_reports_a_ring_without_any_leader`, and `tests/integration/test_alerts.py`.
