# 10.10: two memory snapshots inside the fault model stay undetected (open)

Both were known from [the design](../memory-snapshots.md#what-remains) and [an audit](../audit-0.6-losses.md). Both need unchanged clocks, and every other holder of the write silent, so [digests](../log-digests.md) see nothing.
The write is then missing from answers, until a holder returns and [stops the range](bug-10.9-holder-of-forgotten-write-gives-way.md).

| Snapshot | Cause | What a fix would take |
|---|---|---|
| About 15.0 to 15.3 s old | Its age is measured by a group clock that may run 1% slow, and after a message's delay. | A gap that is smaller than the promised age by that much. Not tried: this round moved no threshold. |
| Of a founder, before it has heard its group's first leader | It has no group clock, and looks like a founder that was down since then. | Expiring such ids, as in [10.8](bug-10.8-snapshot-before-first-leader.md), would cost a new group its majority if its first leader crashes early. A clock in the request to found the group would work. Neither was tried. |

**Tests**, expected to fail: `test_snapshot_whose_age_is_within_the_drift_of_15_s_is_detected`, `test_snapshot_of_a_founder_from_before_its_first_leader_forms_no_quorum`.
