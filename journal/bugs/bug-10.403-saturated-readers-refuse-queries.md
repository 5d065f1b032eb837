# 10.403: near saturation, a ring refuses more queries than 0.6.0 (open)

- **Found by** the [alternating runs against 0.6.0](../harvest-load.md#against-060). It is a regression.
- **Symptom.** 1,000 peers at peak load on a slow host missed 17, 44 and 8% of the queries, against 10, 0.002 and 0.03%. On a hot topic, the busiest peer had 10.4 times the mean CPU instead of 4.7.
- **Cause.** Two parts, neither fully isolated. On 240 peers at 1,600 queries a second, 0.6.0 missed nothing, the new build 0.2 to 22%, and the same build with all members as readers 0 to 2.7%.
  At 2,000 a second they missed 0 to 2%, 14 to 23% and 11 to 26%. So a few busy readers queue sooner, and something else costs CPU: probably the hold of single writes, 150 ms where 0.6.0 has up to 1 s.
  The delayed checkpoints and merges of standby members are not needed for it: it showed on rings that had just restarted, before those were due.
- **Changed.** Further readers come from half the search rate. With all members as readers, the hot topic's ratio on 240 peers was 2.7 to 3.2, against 3.7 before and 2.7 to 3.0 with 0.6.0.
- **Tried: a longer hold only while the leader lags.** It begins too late. With it and those readers, [1,000 peers](../saturation.md#1000-peers) at peak load took 24.5 to 25.4 cores against 21.5 to 22.6, and missed 3 to 9% against under 0.1%.
  The further readers may have added to that, because each wakes for every append.
- **Changed, and not measured.** A busy leader now holds single writes for 30 ms for each member, up to 600 ms, whatever its lag. If that does not return the 3 cores, try `PROMOTION_SHARE` at 1 again.
- **Test.** None: the simulator has no scheduler of the operating system. `DESCRIPTORS=5000000 PROFILE=embedding SAMPLE_SIZE=100000 benchmarks/one_machine.sh overload` shows it.
