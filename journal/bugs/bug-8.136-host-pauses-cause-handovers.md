# 8.136: pauses of a whole host made its leaders hand over

- **Found by** a model that ran [churn on 1,000 peers](../one-machine.md#churn-after-the-fixes). A regression from the fix of [8.92](bug-8.92-throttled-leader-stalls-writes.md).
- **Symptom.** 24 peers with light load and churn all got SIGSTOP 2 to 4 times in a row, for 0.3 to 0.9 s. In 35 s, leaders handed over 5 times as
  `cpu_starved`, and the write p99 was 5.1 s. Release 0.4.0 had no handover, and 2.2 s.
- **Cause.** Two paused timers in a row made a leader resign, although its voters had been paused too.
- **Fix.** After a paused timer, the leader asks its voters for their lag. It resigns only if they report none while its own timers are still paused.
  The slower comparison had a similar race in 0.4.0, when a general pause ended before the voters measured. The leader now measures again after their replies.
- **Failed fix.** Awaiting all replies with the usual timeout of 3 s stalled writes beside a throttled leader for 4.9 to 12.8 s (10 runs).
  One iteration of its event loop can take seconds. It now polls for a majority of the replies, with a timeout of 15 s.
- **Cost.** With pauses of 0.6 s after every 2 ms, writes stall for 3.6 to 9.7 s (7 runs), against 4.2 to 7.9 s before (15 runs). The slower comparison takes 0.5 s longer.
- **Not explained.** The missed queries of the large run: 0.4.0 also misses queries under such pauses. See [the comparison](../one-machine.md#churn-after-the-fixes).
- **Test.** `test_leader_does_not_resign_if_its_voters_are_paused_too`.
- **A second model tried** 3 voters, and an upgraded leader beside voters of 0.4.0, on real peers under load (one run each). Pauses of all peers and a single pause caused no handover. A leader with repeated pauses of 0.5 s was replaced after 7.6 and 2.5 s.
