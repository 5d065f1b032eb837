# An aborted merge left its target refusing registrations

**Found by** a model testing rebalancing.

**Cause.** Discarded stages stayed in the log. Low space never caused a checkpoint, and refused writes did not grow the log toward one.

**Fix.** A member whose reserve is in use writes a checkpoint once that would free a 32nd of its margin, whatever made the bytes obsolete. The check
of bug 5.8 avoids most such merges.

**Cost.** A nearly full member that takes updates writes more checkpoints.

**Test.** `tests/simulation/test_capacity.py`.
