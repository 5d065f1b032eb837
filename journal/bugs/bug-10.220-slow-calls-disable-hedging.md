# 10.220: after slow calls, one silent member makes answers partial (open)

- **Found by** an independent tester's script, on real peers of 0.6.0. It still fails with the flow control of this release.
- **Symptom.** After a few batches whose calls took 2 s, another client's facets were partial while 1 of 5 members was paused. No second member was asked.
- **Cause.** `HedgeDelay` follows the median of all clients' calls of its kind, without a maximum or a decay. `Fanout` does not compare it with the read's timeout.
- **Fix.** None yet. A delay of at most a quarter of the read's timeout passes the test; its cost in an overload was not measured.
- **Test.** `test_silent_member_is_hedged_after_calls_that_exceed_the_timeout`, an expected failure. It uses plain queries, whose delay has the same rule.
