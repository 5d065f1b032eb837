# A restarted peer did not predict the radius

**Found by** a model testing regions: the first 7 to 10 queries after a restart, at 2 a second, took two rounds.

**Cause.** The first check of the landmarks waited 4 to 6 s, and a peer without queries needed a second one to see that the ring was stable.
In one simulated run, the landmarks arrived 9.6 s after the peer was ready.

**Fix.** A peer that starts with a ring id counts as having queries. It checks as soon as its map is complete, and again after delays that
double from 20 ms, while its links open. New peers wait as before, so founding costs no more.

**A failed attempt.** Waiting for `is_complete` left every map with gaps for good: `merge_record` evaluated the waiters' conditions between
clearing the cached gaps and replacing the routes. No earlier condition read the gaps. It now notifies last.

**Cost and limits.** About 8 more checks for each restart. Ranges are fetched one after the other, so a query in the first round trips, or
on a large ring in the first seconds, still takes two rounds. Readiness does not wait for a hint.

**Test.** `test_restart_prediction.py` failed under 6 of 6 seeds before the fix, and under none after it. Its second test shows the
remainder, and is expected to fail. On real processes, the first of 24 queries took two rounds, in one run.
