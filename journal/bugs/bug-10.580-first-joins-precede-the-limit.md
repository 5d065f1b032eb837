# 10.580: a new institution's first peers joined before the leader knew `--max-peers`

- **Found by** one failure of `test_peer_past_the_limit_of_its_institution_waits_until_another_leaves` on a loaded machine. Repeats under CPU contention reproduced it in 1 of 24 runs.
- **Symptom.** With a limit of 1, one leader admitted two peers 165 ms apart, and both stayed.
- **Cause.** The limit is in the institution's certificate, which the ring got only by gossip from that institution's peers, or from `renew`. Both join requests arrived first, and an unknown institution has no limit.
- **Fix.** After it has verified the address of an institution's new peer, the leader asks that peer for the certificate, and refuses the attempt if it does not answer. Release 0.6.0 answers that call too.
- **Wrong guess.** A change of leader ([10.232](bug-10.232-new-leader-forgets-peer-slots.md)). The logs show no election. In 300 simulated runs with paused peers, one of the two was always refused, because the simulator gives every peer the limits at once.
- **Rejected, without a trial.** Reading the certificate in the TLS handshake: Python 3.11 has no public call for the chain. A field in `JoinRequest`: a peer of 0.6.0 would not send it.
- **Limit.** A leader of 0.6.0 still has the race.
- **Test.** `tests/integration/test_containment.py::test_peer_limit_holds_before_gossip_has_spread_it`.
