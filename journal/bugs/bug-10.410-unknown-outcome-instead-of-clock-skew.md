# 10.410: `outcome_unknown` instead of `clock_skew` just after a clock correction

- **Found by** CI: `test_wall_clocks_jump` failed once. Under CPU contention, 10 of 40 writes through the two peers whose clocks had been ahead got that answer, and none of 60 through the others.
- **Symptom.** All clocks are set back by a day, and a write with a key of the real time gets `outcome_unknown`. Nothing was written.
- **Cause.** A peer subtracts its known clock error until the next heartbeat after the correction, and its clock then seems to jump forward. A write that arrives within 0.1 s of that, with a key from the future, is sent with a deadline of 0 to learn the leader's time ([10.81](bug-10.81-restored-entry-peer-applies-refused-write.md)).
  The leader checked the deadline before the key, so the entry peer never saw the refusal. The test's wait ends at exactly that heartbeat.
- **Fix.** A leader that refuses a deadline checks the key first. That refusal is definite after a memory snapshot too: a key that is over 60 s ahead now was further ahead at each forgotten attempt.
- **Test.** `test_key_beyond_the_clock_limit_is_refused_just_after_a_clock_correction`. The fault test is unchanged.
