# An impaired learner stopped the repair of its group

**Found by** a model testing rebalancing.

**Cause.** Only voters with a lasting fault were published as needing a replacement, so the group seemed to have 5 live members.

**Fix.** The rule applies to every member.

**Test.** `tests/simulation/test_repair.py`.
