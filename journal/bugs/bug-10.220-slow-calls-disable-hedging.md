# 10.220: after slow calls, one silent member made answers partial

- **Found by** an independent tester's script, on real peers of 0.6.0.
- **Symptom.** After a few batches whose calls took 2 s, another client's facets were partial while 1 of 5 members was paused. No second member was asked.
- **Cause.** `HedgeDelay` follows the median of all clients' calls of its kind, and `Fanout` did not compare it with the read's timeout.
- **Fix.** The delay is at most 7/8 of the remaining time, and such a hedge needs the budget. The script's facets are then complete, but after 1.76 s. A quarter of the timeout doubled the calls to a range whose members all take 1.5 s; with the budget, it still added 28%.
- **Test.** `test_silent_member_is_hedged_after_calls_that_exceed_the_timeout`.
