# One client's filters made a peer refuse plain queries

**Found by** a model measuring [query options](../query-options.md).

**Symptom.** With 32 filters on ever new fields in flight, their entry peer refused a tenth of the plain queries.

**Cause.** Admission charges each filter the same, but one that keeps nothing scans every range. A scan also went on after its timeout.

**Fix.** A client has 4 slots for rounds of 8 or more ranges without k hits. Unlike in the reverted version, only that query's next round waits, replies are merged meanwhile, only that query fails, and a shortfall after a wait is `overloaded`. The slot is released once three quarters of the ranges have replied. A timed-out scan stops before its next index.

**On real peers.** 45 peers in 9 ranges shared 4 cores of a busy machine, with 450,000 rows. A stage sent 1,500 plain queries in 15 s to the flooded peer.
Each version had one ring, so they did not alternate.

| Plain queries | p99 beside 32 filters, ms | Beside 100 | Refused of 6,000 |
|---|---|--:|--:|
| 0.4.0 | 193, 298, 196 | 344 | 0 |
| Without the slots | 268, 189, 122 | 328 | 11 |
| **With them** | 53, 46, 50 | 118 | 0 |

The slots take effect, but this ring was too small to make 0.4.0 refuse. No version answered more than 4 of the filters.

**Cost and limits.** Not measured again on 1,000 peers. A kernel that is running, such as one index build, still finishes.

**Test.** `tests/unit/coordinator/test_wide_searches.py`, which has the four earlier regressions.
