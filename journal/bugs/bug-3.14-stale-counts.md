# The counts of all publishers were stale

Found by a model reading the documented exceptions. 19 of 20 counts missed an acknowledged write.

**Cause.** A replica reused its counts for a second for each 50,000 rows.

**Fix.** A count is shared only by the requests that were waiting when it began. Cost: repeated requests can
keep one worker thread of a replica busy.

**Test.** `tests/unit/replica/test_publisher_counter.py`
