# Two groups of under 5 voters never merged

**Found by** models testing recovery and rebalancing. Each attempt copied and froze a range, and was then refused.

**Cause.** Seal required 5 voters, which only that merge could supply, and the balancer did not know the rule.

**Fix.** A target needs 5 voters, or as many as the source. The balancer, Reserve and Seal share `can_adopt_keys`. Each step is still on 3 disks.

**Test.** `tests/simulation/test_repair.py`.
