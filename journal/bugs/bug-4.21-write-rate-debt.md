# One batch exceeded the burst, and its debt blocked a new token

**Found by** a model testing trust.

**Symptom.** A token with a rate of 10 stored 10,000 rows at once. Its successor was told to retry in 967 s.

**Cause.** A batch was admitted whenever the account had no debt, whatever its size.

**Fix.** The rows must fit what the account has, so no debt arises. A batch larger than the whole burst gets 413, which the clients answer by splitting it; with 429 they would retry it until their deadline.

**Cost and limits.** A program that sends such batches by HTTP must make them smaller.

**Test.** `tests/simulation/test_quotas.py`.
