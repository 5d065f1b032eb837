# 8.202: `recover --keep PEER` restored the other listed copy

- **Found by** a model testing rival recoveries, in the simulator and on real processes. Never released.
- **Symptom.** After a settlement, a range was lost, and members of a live group held both rivals' quarantined copies. `--keep` with either listed peer planned the copy of the higher generation.
- **Cause.** The side of a peer's present group took precedence over the copy that it was listed for. And a group that descended from the settlement was taken for part of the higher rival.
- **Fix.** A peer that is listed once for a range stands for that copy. Such a group is on no side, so its other members choose nothing.
- **Open.** `--keep` names no range. So if one peer is listed for two ranges, keeping it for one and its rival for the other is refused: the same two names could mean either copy. An expected failure shows it.
- **Attempt at the open part.** For an undecided range, `choose_copies` chose again without the names that had already decided another range. The expected failure passed, as did the other ranking tests and two random schedules that had ended in this refusal. But naming another member of the listed peer's group was still refused. It also infers the range that a name is meant for, and ignores names given for a fork or a diverged copy. A wrong inference discards acknowledged writes, so it was not kept, although no loss was observed. A range in `--keep` would need no inference.
- **Cost.** None.
- **Tests.** `test_group_from_a_settlement_is_on_neither_side`, `test_listed_peer_selects_its_listed_copy_and_not_its_present_group`. The expected failure is `test_peer_that_is_listed_for_two_ranges_can_be_kept_for_one`.
- **Independent attempt.** At each request for `--keep` in 380 new seeds, every single name and every pair was planned. None chose against a listed peer. A case built from the code did, on real processes: [8.215](bug-8.215-keep-prefers-present-group.md).
- **Closed.** `--keep PEER:START` names one range, and the test passes. See [disputes](../disputes.md).
