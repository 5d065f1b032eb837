# 8.92: a leader that was throttled by pauses stalled writes

- **Found by** a model testing the fix of 5.23.
- **Symptom.** A leader got SIGSTOP for 0.6 s after every 2 ms. Writes failed for 6 to 23 s, because its heartbeats prevented an election.
- **Cause.** The check for an unresponsive leader counted only the time in the run queue, so that one pause causes no handover.
- **Fix.** After a pause, the next timer is short. If that pause exceeded 0.4 s, all of this timer's lateness counts. Writes then failed for 1.6 to 4.6 s (6 runs).
- **Failed fix.** Without the short timer, a pause overlapped most of the sleep, and writes failed for 4.7 to 9.5 s.
- **Regression.** That rule also fired for pauses of a whole host. The fix of [8.136](bug-8.136-host-pauses-cause-handovers.md) replaced it with a comparison.
- **Shorter pauses.** The comparison starts at pauses of 0.1 s. With pauses of 0.35 s, a new leader then took over after 2.8 s, and before after 7 to 8 s (2 runs each).
  Still shorter ones take the check for a lagging leader, and stalled no write for a second in the simulator.
- **Test.** `test_leader_that_is_throttled_by_pauses_hands_over`, `test_leader_that_is_throttled_by_short_pauses_hands_over`.
