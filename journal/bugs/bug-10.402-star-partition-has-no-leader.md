# 10.402: no leader while only one voter, with a shorter log, reaches the others (open)

- **Found by** an independent tester on real processes: in 4 of 4 trials, and 2 of 2 on 0.6.0.
- **Symptom.** A leader resigns under writes, and the other four voters then reach only it. The range has no leader until the partition changes. Requests fail explicitly.
- **Cause.** Only that voter can collect a majority, and the others refuse a candidate with a shorter log. That a resigning leader's log is shorter because it drops its unwitnessed entries is an inference: without writes, it won again in 5 of 5 trials.
- **Not tried.** A refused candidate could fetch the entries of the voter that refuses it, and campaign again. That is a second way for entries to enter a log, beside a leader's appends, and would need every check for restored voters and forks.
  It was judged riskier than the outage, which takes 6 cut links of 10 and a write that only their hub has missed.
- **Test.** `tests/simulation/test_star_partition.py`, whose case with the shorter log is expected to fail. There the voter misses a write instead of resigning.
