# A restarted peer did not predict the radius

**Found by** a model testing regions: the first 7 to 10 queries after a restart, at 2 a second, took two rounds.

**Cause.** The first check of the landmarks waited 4 to 6 s, and a peer without queries needed a second one to see that the ring was stable.
In one simulated run, the landmarks arrived 9.6 s after the peer was ready.

**Fix.** A peer that starts with a ring id counts as having queries. It checks as soon as its map is complete, and again after delays that
double from 20 ms, while its links open. New peers wait as before, so founding costs no more.

**A failed attempt.** Waiting for `is_complete` left every map with gaps for good: `merge_record` evaluated the waiters' conditions between
clearing the cached gaps and replacing the routes. No earlier condition read the gaps. It now notifies last.

**A second cause.** The script still showed runs with 8 and 20 of 24 queries in two rounds. A fetch needed a link to the chosen member, but a restarted peer
dials no partner for 6 s, and never dials a member that it reaches through a relay. A restarted peer now fetches without a link, as its queries do, and any peer fetches through a connected partner.

**The first query.** Readiness now waits for the landmarks, for at most 2 s after the map is complete. Taking the decision to predict from the last check failed:
that check often precedes the first link, so readiness estimates the round trip itself. The nearest links open first, so unmeasured partners in other regions count as distant meanwhile.

**Concurrent fetches.** A restarted peer first fetched one range after the other. It now fetches 8 at a time, and still none while its event loop lags.
With 20 simulated ranges in 20 regions and 3 seeds, it was ready after 2.2 to 2.6 s with 11 to 20 ranges' landmarks, and is now after 1.3 to 1.4 s with all.
A restart of all 100 peers takes 5.0 to 5.9 s instead of 6.9 to 7.4 s, with as many handshakes. No limit at all was rejected, because after a power cut each peer
could start 50 handshakes at once.

**Large rings.** A fixed 2 s did not fit a ring with many ranges. The 2 s now count from the last landmarks that arrived. With 40 simulated ranges in 20 regions and 2 fetches at a time, which stands for 160 ranges,
a peer was ready after 2.3 to 2.5 s with 20 to 24 ranges' landmarks, and is now after 3.4 to 3.5 s with all. With 8 at a time it takes 1.5 to 1.9 s, as before. A restart of all 200 peers took 6.5 s before, and 6.0 s after.

**Cost.** About 8 more checks for each restart, and some seconds until a peer that predicts is ready. The wait ends by the 8th check, which comes over 2 s after the 7th. Each fetches 50 ranges, so at most about 350 are covered.

**What remains.** If no missing range answers for 2 s, the peer is ready without them. A dead range and one that answers later send the same messages until then, and a dead one must not keep every restarted peer unready.
So every timeout leaves this case. A range that is in a handoff is not fetched either. A query whose home range is missing takes one more round, and its answer is right.

**Test.** `test_restart_prediction.py`. Its test of readiness failed under 5 of 6 seeds before the fix. An expected failure shows the limit.

Fetching before readiness caused [a regression](bug-8.102-landmarks-from-unreplayed-log.md), which is fixed.

**A second model tried** a simulated restart of all 200 peers in 40 ranges and 20 regions, with one core for each 30 peers. With and without concurrent fetches, all were ready after 10 s, and made about 14,300 handshakes in 25 s.

On 15 real peers in up to 3 ranges under load, landmarks delayed readiness by about 2 s with a paused or dead range, and by 3.1 s after a restart of all peers.
