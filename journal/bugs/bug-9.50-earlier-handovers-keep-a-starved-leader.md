# 9.50: two earlier handovers kept a starved leader in its role

- **Found by** seed 942081 on 19b67ca8.
- **Symptom.** A leader with 0.2% of a core never handed over, and a write of 1,000 rows was not acknowledged within 10 s.
- **Cause.** A leader takes a symptom for general if two voters have handed over. That counted any cause of the last 10 minutes,
  and planned stops. Here they had handed over for `slow_uplink`, 116 and 160 s earlier.
- **Wrong guess.** The pacing of batches, which was new. A trace of the leader's timers showed that it detected its starvation after 1.2 s.
- **Fix.** Only handovers for the same symptom count, and only while that has recurred every 30 s since the election.
- **Cost.** A general cause that returns after a pause of over 30 s costs one handover each time. Before, it cost two in 10 minutes.
- **Tests.** `tests/simulation/test_earlier_handovers.py`.
