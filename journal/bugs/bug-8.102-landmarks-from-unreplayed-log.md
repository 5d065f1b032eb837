# A restarted peer cached empty landmarks of its own range

**Found by** a model running the simulator's tests, after an unrelated change had altered their schedule.

**How it showed.** A second after it was ready, a restarted peer needed 2 rounds for queries in its own range. The answers were right.

**Cause.** Since it fetches landmarks before it is ready, it asked its own replica before that had applied its log. Both caches kept the
landmarks of the snapshot's rows, here none, for at least 15 s. The first guess, links that were still opening, was wrong.

**Fix.** A member that has not caught up refuses the call, and the coordinator asks again at its next check.

**Cost.** A range without a leader gives no new landmarks, so it can delay a restarted peer's readiness by the full 2 s.

**Test.** `test_restarted_peer_has_all_landmarks_once_it_is_ready` now checks their row counts. Without the fix, 5 of its 6 seeds fail.

**Tried again** on real peers. A killed leader, and a peer that restarted beside a paused range, needed 1 round at once. A restart of the whole group did not: see 8.164.
