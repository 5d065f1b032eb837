# 10.321: a returning member makes admitted writes miss their deadline

- **Found by** the simulator, in 1 of 8 seeds of an overload on links of 10 Mbit/s.
- **Symptom.** Two batches had an unknown outcome instead of a refusal, 2 s after a member had returned.
- **Cause.** The queue released them with 1.37 s left and an estimated latency of 0.69 s. The member's catch-up then shared the link, and their commit took 1.41 s.
- **Fix.** A write needs twice its estimated latency, up to an additional second, and at least 1.5 times as before. It remains an estimate: a larger drop of bandwidth can still make an outcome unknown.
- **Test.** `test_member_catches_up_during_the_overload`, which now passes in 12 of 12 seeds.
