# 10.123: a gateway that could not dial a leader kept its own quota account

**Found by** an independent tester's script.

**Symptom.** Without any fault, a publisher stored 5,650 descriptors under a quota of 3,000.

**Cause.** A failed dial makes a peer suspected, and a suspected quota owner got no charge, although a relay would have delivered it. The owner never learned of the rows that a fallback account had admitted, so its count stayed low for an hour. Any outage of the owner had that second effect.

**Fix.** An owner whose dial has failed is skipped only after a charge has failed too. The entry peer reports the rows that a fallback account admitted to the first owner, each second until it answers. The report is an ordinary charge without limits, so release 0.6 accepts it.

**Limits.** During an outage, each fallback account still has its allowance of a tenth: refusing instead would let one lost range stop all publishers. An entry peer that restarts forgets its unreported rows.

**Test.** The last two tests of `tests/simulation/test_quotas.py`.
