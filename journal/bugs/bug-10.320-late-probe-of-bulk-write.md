# 10.320: a batch leaves a blocked link a second late

- **Found by** the simulator, when an unrelated disk read at startup shifted its random draws. The test had passed by luck: it failed in 17 of 20 seeds.
- **Symptom.** A batch that was sent to a relay in an MTU black hole had an unknown outcome after 6 s.
- **Cause.** Its link was not probed for 1 s, the longest hold of any ring. The stall was found after 3 s, and the retry then waited 3.5 s for the relay's lease.
- **Fix.** `WriteRequest.batching_period` states the ring's own period, which limits both the hold and that delay. A ring of 1,000 peers still waits 1 s.
- **Test.** `test_batch_leaves_a_relay_that_it_cannot_reach`, which now passes in those 20 seeds.
