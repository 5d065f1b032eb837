# The leader was never demoted for the spread

**Found by** a model testing regions: one region kept 3 voters although a suitable learner had joined.

**Cause.** A leader cannot remove itself, and handed over only to leave or to avoid voting.

**Fix.** Every 15 s outside a handoff, it hands over if its own replacement is the only due change. The search still takes single improving steps.

**Test.** `tests/simulation/test_repair.py`.
