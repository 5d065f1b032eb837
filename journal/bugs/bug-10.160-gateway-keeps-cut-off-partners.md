# 10.160: a gateway stayed down beside a healthy ring, and said that it was ready

- **Found by** an independent tester's script, on real processes.
- **Symptom.** Its one linked relay, or the host of both its partners, lost contact with the other members but not with the gateway. Every request failed for as long as that lasted, while `/readyz` and `doctor` passed.
- **Cause.** The gateway judged its partners by range records that it learned only from those partners. It dialed its seeds only while some group had no link at all, and took two workers of one host for two partners.
- **Fix.** It [probes the ranges itself](bug-10.161-gateway-reports-dead-ring-as-healthy.md), and a failed probe makes it dial that range's voters and its seeds. Gossip over the new links then replaces the partners.
  It keeps its seeds while any group has under two healthy partners, and its partners have different credentials.
- **Rejected, without a trial.** The circuit breakers as the signal: they open only after clients' reads have failed, and an unready gateway gets no clients.
  Probing every partner: 80 calls a second at 200 ranges, although one current source of gossip reveals all other partners.
- **Test.** `tests/simulation/test_gateways.py`: `test_gateway_uses_its_second_relay_once_the_first_is_cut_off` and `test_gateway_replaces_partners_that_are_cut_off_from_their_group`.
