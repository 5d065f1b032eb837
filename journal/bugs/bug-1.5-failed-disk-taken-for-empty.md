# `recover` takes a failed disk for an empty one

**Found by** a model testing the operator's tools on real processes.

**Symptom.** With one group's volume full, `recover --allow-empty` said that no copy survives, and 917 of 2,000 descriptors were lost. A repeat after a failed takeover chose a stale copy.

**Cause.** A peer with a disk error replied to the survey without a member, as a peer without a copy does.

**Fix.** `recover` refuses, and names the peer, while one outside the live groups cannot read its disk or is opening or replacing its copy. The same check guards the runs without an operator.

**Cost.** A peer whose disk is broken for good must be stopped before `recover`.

**Tests.** The first two of `tests/simulation/test_recovery_copies.py`.
