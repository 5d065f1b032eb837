# A range that was full by memory never split

**Found by** a model testing the capacity fixes. Five equal peers joined a full range, and each split aborted for lack of memory.

**Cause.** The founders' closed copies waited up to 10 s for a garbage collection, and counted as used.

**Fix.** A peer collects a closed replica, and waits for its pages to be freed, before it opens the next one.

**Failed fix.** The collection alone passed 1 of 2 runs. The quarantine cleaner still referred to the replica while it waited, and a thread frees
large mappings later.

**Cost.** One full collection at each change of group.

**Test.** `tests/simulation/test_closed_replicas.py`.
