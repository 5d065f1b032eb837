# An aborted merge left its target refusing registrations

**Found by** a model testing rebalancing.

**Cause.** Discarded stages stayed in the log. Low space never caused a checkpoint, and refused writes did not grow the log toward one.

**Fix.** A member whose reserve is in use writes a checkpoint once that would free a 32nd of its margin, whatever made the bytes obsolete. The check
of bug 5.8 avoids most such merges.

**Cost.** A nearly full member that takes updates writes more checkpoints.

**Test.** `tests/simulation/test_capacity.py`.

**Refusals with room to spare.** The script's initial load got `insufficient_storage` for over 10 s in 2 runs. In both, the boundary had shifted during the load.
A larger load showed why: shifts and retries leave obsolete entries, and the early checkpoint waited for a size check every 5 to 15 s, or on an idle follower for up to 37 s.
A measurement of low space now starts it at once. The snapshot that a checkpoint is writing also counted against the reserve that is kept for it, and no longer does.
Its log entries still count until they are deleted. Tests: `test_early_checkpoints.py`, `test_checkpoint_space.py`.

The simulator met the same delay (seed 201288 at eb4b497): a burst of retries after a recovery filled 3 disks of 1.1 MB with log, beside a state of 70 kB.
With only the immediate check added, that run passes. A burst that takes three quarters of the margin before the checkpoint starts still postpones it until there is room.

**Tried again** on real peers with disks of 100 MB. After each of 3 merges that a killed leader aborted, both ranges took registrations. Three rewrites of all rows,
with restarts between them, completed too, although refusals of about a second slowed them.
