# 8.115: A returning majority with peers of 0.4.0 gave stale answers

- **Found by** a model testing the check of returning majorities.
- **Symptom.** 2 voters of 0.4.0 and an upgraded one were paused during `recover`. As they resumed, all 3 reported acknowledged descriptors as absent.
- **Cause.** Only the reader of a quorum read checked for a missed recovery, and 0.4.0 does not. The upgraded voter answered its polls.
- **Fix.** A voter that has not passed its check refuses the polls of 0.4.0.
- **What stays open.** A majority of 0.4.0 alone runs no new code. A leader of 0.4.0, old or newly elected, also serves until the fence reaches it. The upgraded voter could refuse to vote for it or follow it.
  But it cannot tell that from its own restart beside running peers of 0.4.0, which do not report their pauses. With 2 voters down, upgrading a third would then stop the range, so this was not built.
- **Cost.** A quorum read by 0.4.0 that needs a restarted voter fails until that voter has passed its check.
- **Test.** `test_a_majority_with_peers_of_the_previous_release_gives_no_stale_answer`, whose long partition is expected to fail.
