# 10.238: a large reply through a relay was requested several times

- **Found by** an earlier release's list of known issues.
- **Symptom.** On links of 10 Mbit/s, a query whose replies should take 3 MB of traffic took 7.4 MB.
- **Cause.** A hedge is withheld only while a frame arrives at the caller, which sees nothing while its relay receives the reply.
- **Fix.** After one hedge of a batch, of facets or of a `k` over 100, the next waits a quarter of the remaining time. That also saves members' work on costly calls. The reply is still requested twice, and with two silent members such a read is slower.
- **Test.** `test_large_reply_through_a_relay_is_hedged_at_most_once`.
