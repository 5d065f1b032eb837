# 10.183: a simulated disk limit left out a copy that had to stay

**Found** by seed 1101512 on 3e886e06.

**Symptom.** After a mistaken recovery, one worker's disk stayed below its reserve for 3,000 s. Its warning named the quarantined copy and the remedy.

**Cause.** A fault of the simulator. It raises a disk limit by the size of each quarantined copy of the losing side, and cached that size by the copy's name.
The worker deleted a redundant `quarantine-1`, which counted as 0 bytes. 90 s later, the losing side's copy got the same name.

**Fix.** The cache forgets a name once its copy is gone. No check changed, and the seed passes.

**Test.** `tests/simulation/selftest/test_resource_limits.py`.
