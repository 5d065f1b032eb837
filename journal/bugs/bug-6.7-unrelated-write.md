# Batches and counts waited for an unrelated write

Found by a model testing replication. After a leader's crash, a query was answered, but a batch of two such
queries was not.

**Cause.** A view and a count waited for every pending write.

**Fix.** After 150 ms a view is searched anyway, and only the queries that a pending write could change are
skipped. Searching at once would repeat costly searches under steady writes. Skipping needs a new method:
gating on the sender's version was wrong, because the sender of a forwarded call is its relay. One publisher's
count waits only for writes that may be that publisher's.

**Test.** `tests/simulation/test_query_options.py`
