# 10.401: a standby member that is cut off stays ready for longer (open)

- **Found by** an independent tester's script. It is a cost of [standby members](../readers.md), and caused no wrong answer.
- **Symptom.** The 7 standby members of a group of 12 are cut off. `/readyz` stayed 200 for 3.4 to 7.3 s, so a load balancer would keep choosing them. The leader listed them as `down` after 6.3 to 10.9 s (2 runs).
  With 0.6.0, that took 1.9 to 2.0 s, and 6.4 s.
- **Cause.** A deferred member hears its leader every 4 s, so its grant lasts 11.5 s (`raft/core/grants.py`). Its silence counts only from the first heartbeat that it leaves unanswered (`raft/core/standby.py`).
- **Option, not built.** More frequent heartbeats would shorten both times, but would wake the member as often, which deferral is meant to avoid.
- **Test.** `test_isolated_learners_are_unready_after_one_lease_duration`, which is expected to fail with standby members, and passes without them.
