# A short timeout disabled the quota and the rate

**Found by** a model testing trust.

**Symptom.** With `timeout_ms` of 4 to 20, a publisher at its quota added 24,000 rows in 30 s.

**Cause.** A charge had half of the client's timeout, and any failure admitted the rows, as did an unreachable account.

**Fix.** A charge has its own timeout, and a request that cannot wait for it gets 503. If the account's leader is unreachable, the next leader or the entry peer keeps an account. An account whose count fails admits a tenth of the quota. Refusing everything then was rejected: one lost range would stop all publishers.

**Cost and limits.** In an outage each fallback account has its own allowance, and a larger load gets 429 until every range answers.

**Test.** `tests/simulation/test_quotas.py`.
