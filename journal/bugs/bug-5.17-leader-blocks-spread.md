# The leader was never demoted for the spread

**Found by** a model testing regions: one region kept 3 voters although a suitable learner had joined.

**Cause.** A leader cannot remove itself, and handed over only to leave or to avoid voting.

**Fix.** Every 15 s outside a handoff, it hands over if its own replacement is the only due change. The search still takes single improving steps.

**Test.** `tests/simulation/test_repair.py`.

**Tried again** on real peers under writes, with voters paused in turn, and with a learner that reached only the leader for 50 s. The voters were spread within 16 s of the
end of the fault, after one change of leader.
