# 10.162: a cut-off host with workers raised no alert

- **Found by** an independent tester's script, on real processes.
- **Symptom.** `topicring_connected_peers` stayed at 1 on each of two workers, and `doctor` passed its link check after testing the sibling.
- **Cause.** Both counted the links between workers. `doctor` also took two workers of one relay for two relays, and failed the inbound port of any worker but the first, because the first answers at that address.
- **Fix.** Both count only other credentials, and only other hosts if the peer's group has any. The rule takes the maximum over a host's workers, because a worker without a range may link only to a sibling.
  `topicring_ring_down_peers` no longer counts linked members of a leaderless range: it had shown 5 with 3 peers down.
  The worker table of `status` no longer prints 0 for a copy that is not counted yet, which a single peer already avoided.
- **Test.** `tests/integration/test_alerts.py`, which evaluates the shipped rules on the scraped metrics, and `tests/simulation/test_roster.py`.
