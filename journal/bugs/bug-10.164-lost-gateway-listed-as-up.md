# 10.164: `peers` listed a killed gateway as up for 32 s

- **Found by** an independent tester's script, on real processes.
- **Symptom.** The manual promises 5 s, and the gateway's last contact was shown as after its death.
- **Cause.** Its monitor waited 20 s for a report, and checked that only in its gossip rounds.
- **Fix.** The survey asks each monitor to call its gateways. That costs nothing until an operator asks. The old delay remains beyond 256 monitors, and for monitors of 0.6.0.
- **Test.** `tests/simulation/test_roster.py::test_silent_gateway_is_down_as_soon_as_a_member_would_be`.
