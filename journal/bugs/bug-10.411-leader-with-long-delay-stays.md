# 10.411: a leader whose round trips took over half a second never handed over

- **Found by** a lead from an independent tester: a leader with 0.7 s of delay kept leading for 22 s. The simulator reproduced it.
- **Symptom.** With 0.3 s of delay, a leader handed over within 5 s. With 0.7 or 1 s, it stayed, and each write of its range took that much longer.
- **Cause.** A round trip was timed only for the latest heartbeat. Once it exceeded the interval of 0.5 s, the next heartbeat had always replaced it, so no sample was taken.
- **Fix.** One earlier, unanswered heartbeat is timed too. The leader then hands over after 4.5 to 7.3 s (simulator, 4 cases).
- **Rejected, without a trial.** Timing every heartbeat: the queued replies after an outage of 2 s would be 4 slow samples in a row, which is what counts as a lasting delay.
- **Test.** `test_leader_whose_round_trips_exceed_the_heartbeat_interval_hands_over`.
