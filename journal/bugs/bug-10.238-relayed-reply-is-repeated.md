# 10.238: a large reply through a relay is requested several times (open)

- **Found by** an earlier release's list of known issues. The simulator still shows it.
- **Symptom.** On links of 10 Mbit/s, a query whose replies should take 3 MB of traffic takes 7.4 MB.
- **Cause.** By reading: a hedge is withheld only while a frame arrives at the caller, which sees nothing while its relay receives the reply.
- **Fix.** None yet.
- **Test.** `test_large_reply_through_a_relay_is_hedged_at_most_once`, an expected failure. It passes with a hedge delay of 5 s.
