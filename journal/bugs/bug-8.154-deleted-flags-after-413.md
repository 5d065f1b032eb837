# 8.154: `delete_many` reported descriptors that it had deleted as absent

- **Found by** a model testing the clients.
- **Symptom.** A batch was applied, its response was lost, and a proxy refused the retry with 413. None of the 3,000 flags was true.
- **Cause.** The halves had new idempotency keys, and only the first key's record has the results.
- **Fix.** The halves of a deletion keep the key. A registration's result does not depend on the record, so its halves still take new keys.
- **Cost.** All parts of a batch of deletions share one timeout.
- **Tests.** `tests/unit/client/test_split_deletions.py`. Behind nginx with a limit of 20 kB, all 3,000 flags were true, also with peers of 0.4.0.
- **A second model tried** repeated, foreign, invalid and absent ids behind that limit, on both releases. All flags were right.
