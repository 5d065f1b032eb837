# A listing lacked acknowledged rows after a restart

**Found by** `test_delayed_duplicates_undo_nothing`, once, on 2 cores. The test then ignored the listing's status.
A 429 had been [inferred](../admission-control.md#a-shed-listing-that-looked-like-lost-data), but never seen after a run's first restart.

**Reproduction.** The original steps ran against release 0.4.0, two copies at a time, each on a new exchange, and every status was recorded.

| Cores for both copies | Complete runs | Listings after the first restart | With 429 | With 200 and wrong rows | With another status |
|---|--:|--:|--:|--:|--:|
| 2 | 132 | 264 | 0 | 0 | 0 |
| 1 | 26 | 52 | 34 | 0 | 0 |

Each of the 34 fails the original assertion as the first failure did. All 158 histories passed the check of the promises.

**Cause.** Restarted peers that lack CPU shed load, and the test took a refused listing for an empty one. The first failure's history
is lost, so this shows that the cause suffices, at that very step. The earlier search had too little contention.

**Fix.** None in the product. The test already checks the status, and repeats only after 429.
