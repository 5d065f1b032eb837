# A filter on 3 list fields was always refused

Found by a model testing the exactness of reads. 15 of 15 repeats got 429 on an idle ring.

**Cause.** The filter's indexes exceeded the segment's budget, so each build evicted the next one needed.

**Fix.** The indexes of one filter stay together. Cost: they can exceed 32 bytes a row, by 4 bytes for each
list element. Alternating such filters on different fields still rebuilds them.

**Test.** `tests/unit/index/test_options.py`
