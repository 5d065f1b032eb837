# Batches read every duplicate of a vector

Found by a model testing the exactness of reads. With 50,000 duplicates, three quarters of a batch timed out.

**Cause.** The selection kernel's limit had no row, so no block at exactly the radius was pruned.

**Fix.** A row that loses a tie becomes the limit, until the radius or the segment changes.

**Test.** `tests/unit/index/test_options.py`
