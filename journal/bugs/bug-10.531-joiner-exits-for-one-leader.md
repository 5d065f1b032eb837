# 10.531: a new peer exited because one leader could not reach it

- **Found by** an independent tester's script, on real processes.
- **Symptom.** Connections between a new peer and one leader were reset for 5 s. The peer exited after 2 s, and blamed `--advertise`.
- **Cause.** It exited at the third refusal, and all three came from that leader.
- **Fix.** Before it exits, it asks up to 3 members to connect to it. If one can, it keeps trying, and prefers another group. If none answers, it decides nothing.
- **Rejected.** A longer timeout delays the message for a wrong address, and a longer fault still ends the peer. A ring of one range has no second leader to ask.
- **Test.** `tests/simulation/test_joining.py::test_joiner_that_only_its_leader_cannot_reach_joins_later`.
