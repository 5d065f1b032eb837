# One publisher's keys expired everyone's new writes

**Found by** a model testing replication.

**Symptom.** After 2.8 million deletions with keys 58 s ahead, all other writes got `request_expired` for 40 s.

**Cause.** Above the hard limit any record was evicted, so the evicted span came to cover the present.

**Fix.** New log commands never evict a retained record. The leader instead refuses a publisher that holds four times what is still free, so a small publisher always has room. A refusal alone would stop a load of over 2.2 million rows into one range for longer than a client retries, so batches are slowed first. Evicting only the publisher's own records early was rejected: it needs an expiry bound for each publisher in snapshots and handoffs.

**Cost and limits.** By the limits, one publisher sustains about 18,000 rows or 1,700 requests a second in one range. In a group with a 0.4.0 member, all publishers have one share.

**Test.** `tests/simulation/test_record_limits.py`: the tests of the row limit and the request limit.

**Retested.** Beside six publishers that sent 2.5 million deletions with future keys, and then twelve that sent small ones, all 2,356 writes of another succeeded.
