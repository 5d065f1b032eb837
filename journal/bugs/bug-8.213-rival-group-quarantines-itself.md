# 8.213: rivals can wait for an operator although only one side has writes

- **Found by** a model testing the fix of 8.199, in the simulator only. It loses no data.
- **Symptom.** When a partition ended, the only member of one side's new group quarantined its copy. The other peers then stayed fenced until `recover`, which needed no `--keep`.
- **Cause** (from the log and the code). That member saw other owners of its keys before it learned of their fence, and took its group for one that old disks had formed again. An automatic settlement uses only the copies of fenced or live groups.
- **First attempt.** `can_settle_rivals` also accepted quarantined copies that have not diverged. The test still failed, so the cause above is incomplete: the plan chose no quarantined copy. One of its two choices was unverified (`_Contest.is_verified`).
- **Second attempt.** The settlement also ignored `is_verified`. The test passed, but `test_a_side_that_cannot_be_surveyed_does_not_lose` failed in both orders: a side served keys while its rival, which may have writes, was unreachable. That risks a loss to end an outage, so neither change was kept.
- **Not attempted.** The member could exchange fences with those owners first.
- **Test.** `test_rivals_settle_without_an_operator_if_one_side_has_writes`, which is expected to fail. It dissolves the group directly, since the race is rare.
- **Closed.** No range settles by itself any more, and `--keep` uses the quarantined copy. A member also asks for fences before it takes its group for dissolved. See [disputes](../disputes.md).
