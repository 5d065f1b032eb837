# 8.170: a route could change its group without a new revision of the map

- **Found by** a model testing the cache of a publisher's quota keepers. It was not seen on real peers.
- **Symptom.** The cached keepers differed from recomputed ones after 90 of 240,000 random merges. A peer would then charge another group than the other peers do.
- **Cause.** `member_revision` rose only if the merged record was new for its group. After the exclusion of a rival record, a known one can regain a whole route, which changes no interval either.
- **Fix.** The revision also rises when the routes' groups change. None of the same merges then differed.
- **Test.** `test_known_record_that_takes_a_route_is_a_member_change`.
