# One peer's outage merged two ranges for good

**Found by** a model testing rebalancing. After 40 s without one peer, 10 peers had one range, which two of them could not join.

**Cause.** The repair merge ignored capacity, and a split needs learners that have copied the whole range.

**Fix.** Before a shift or merge, the source asks the voters of the target for room. A merge that can wait also needs room on all voters of both
groups. With 3 live members, a leaving voter or one that has been silent for 10 minutes, 3 voters of the target suffice. The join rule of bug 5.7 lets
equal peers split whatever they hold.

**Cost.** Two round trips before a handoff of over 256 KiB. A group may stay at 4 live voters. Groups with a peer of 0.4.0 are not asked.

**Test.** `tests/simulation/test_capacity.py`.
