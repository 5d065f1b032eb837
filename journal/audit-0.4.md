# Audit of the promises before release 0.4

**Problem.** Release 0.4 replaced the rules for disks, clocks and links. Their authors tested them mostly in the simulator,
and on real processes with one fault at a time on one host. A model that wrote none of that code checked them again.

**Method.** `tests/faults/campaign.py`, as [docs/promises.md](../docs/promises.md#the-fault-campaign) describes it.
